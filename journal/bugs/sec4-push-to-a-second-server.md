# A push to a second server succeeded without its LFS objects

**Found by** a model tester of connectors, in the fix of [SEC4](sec4-later-lfsconfig.md).

**Cause.** Only `lfs.url` and `lfs.pushurl` outrank an `.lfsconfig`, and they apply to every remote. git-lfs offered the objects to the replica, which had them.

**Fix.** In a clone with that override, the `pre-push` hook ends with a check. It refuses a push whose URL is not where `lfs.pushurl` points,
and prints the command that uploads there. The line starts after byte 1,024, so `git lfs install` still accepts the hook. A command, fetch or index change restores it.

**Cost.** One more process per push in such a clone, and each push to a mirror needs `-c lfs.pushurl=URL`.

**Tests.** `TestPushToAMirrorIsRefusedIfItsLFSObjectsWouldGoToTheReplicas`, `TestReplacedAndResetPushHooksRefuseAPushWithoutLFSObjects`.

**Rejected.** A hook that selects the endpoint must replace that of git-lfs, and `git lfs install` then fails, which the Unity plugin runs at each start.
The added line cannot upload, because git-lfs has consumed the hook's input.

**Still open.** A hook of the user's own, `core.hooksPath` and a direct `git lfs push` get no check. Nor does a [push URL that `setup` could not ask](conn2-push-url.md).
See `TestKnownIssueMirrorGetsNoLFSObjectsWithoutThePushHookOfSetup`.
