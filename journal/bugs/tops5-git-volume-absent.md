# A sole voter without its `git` volume was ready

**Found by** a model tester of the operator's tools.

**Symptom.** It advertised no refs, and acknowledged a push that the mount then hid.

**Cause.** The refill of an older directory tolerated the loss of every root.

**Fix.** While `git` is older than the log and no member has a root, the replica is unready, and refuses pushes and lists of those refs.
Deleting the notes or `causald recover` accepts the loss.

**Tests.** `TestSoleVoterWithoutItsGitVolumeRefusesFetchesAndPushes`.

**Cost.** A root that was lost earlier also blocks the refill until the notes are deleted.

**Rejected.** A stale notice: `git fetch --prune` would still delete the tracking refs.
