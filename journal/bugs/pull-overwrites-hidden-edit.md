# Stock Git overwrote an edit that kept the size and modification time

**Found by** a model tester of the client.

**Symptom.** After such an edit, as from `cp -p`, `git pull --rebase --autostash origin HEAD` replaced the file and left no copy. So did a
plain pull once `causal.readOnly` was off. No release had the bug.

**Cause.** [Read-only files](../read-only-files.md) needed `core.trustctime=false`. The scan that made up for it ran only in `git causal`
and after a fetch that listed a branch.

**Rejected fix.** The tester proposed a scan after every fetch. A test showed that `git switch` loses the edit too, and Git runs
no hook before it.

**Fix.** Read-only files, the setting and the scan are removed. That also removes four smaller finds: `lock` recorded a hidden edit as verified,
a held file stayed read-only after a visit to another scope or a listing in another worktree, and another user's file was writable.
`edit` stays for files that Git LFS made read-only, and ignores other users' locks in the cache of git-lfs. The `post-index-change`
hook stays, because it detects a save over a placeholder.

**Cost.** As in the releases, no file mode warns of an unlocked edit. `git causal` links new files into the working tree, which changes their
ctime, so each write ends with a refresh of the index that can read those files once.

Read-only files have since [returned without that setting](../read-only-until-locked.md).

**Tests.** `TestSyncAndStockCommandsKeepHiddenEdits`, `TestEditCountsOnlyTheUsersOwnLocksInTheCacheOfGitLFS`.
