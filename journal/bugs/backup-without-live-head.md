# A backup that omitted a live object exited with 0

**Found by** a model tester of the operator's tools.

**Symptom.** After a recovery had lost a purge, each backup deleted the object again, and a restore served the head as purged.

**Cause.** `HasLosses` left out `RevivedLFSObjects`, and the advised purge is refused for a head.

**Fix.** They count. The advice says to replace the file first, or to remove the entry from `purged.json`.

**Rejected.** Dropping the tombstone: a leak that was purged would return to the backup without anybody's decision.

**Tests.** `TestBackupDirectoryRefusesEveryClusterButItsOwner`.
