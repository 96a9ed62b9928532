# J29: a cloned disk image shares its working copy's id

**Found by** a model tester who read the journal's known limits. It is still open.

**Symptom.** Both computers count as the working copy that holds a lock. The second edit's push is refused as stale, so no edit is lost.

**Cause.** An image keeps the path, the file id and the change time. Only the host name differs, as it does for a laptop on another network, a container, or a
second computer that mounts the directory. Those must [keep the id](../credentials.md#the-identity).

**Options, rejected by reading.**

| Option | Why not |
|---|---|
| Compare the machine id too | A container or a second mount has another one as well, and an image that was not generalized has the same |
| A hardware id | Linux shows it only to root |
| Take a lock for another's if this directory has never seen its host name | The clone inherits the original's name, so only one side would notice |

**Test.** `TestKnownIssueClonedDiskImageKeepsTheIdentity`.
