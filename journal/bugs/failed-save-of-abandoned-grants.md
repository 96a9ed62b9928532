# Locks of unknown outcome stayed after a full disk

**Found by** a model tester of the core, under load.

**Symptom.** A disk filled, and 20 lock requests ended as `outcome_unknown`. After the admin had freed space and restarted the replica, all were still held.

**Cause.** `saveChanges` cleared its dirty flag before the write, so a failed save was never repeated.

**Fix.** A failure sets the flag again, so the next withdrawal round and the stop repeat the save. Only the first failure of a series is logged.

**Test.** `TestFailedSaveOfAbandonedGrantsIsRepeated`.
