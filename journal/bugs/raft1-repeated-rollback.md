# A second rollback to the same snapshot voted

**Found by** a model tester of recovery and import.

**Symptom.** A voter detected a rollback of its volume and waited. After a second rollback to the same snapshot it voted, an acknowledged
edit was lost, and a lock was granted twice.

**Cause.** The first start lowered the witness to the old log's count. The only other evidence was the mark in the log, on the volume.

**Fix.** While a log is marked as a copy, its witness keeps the highest count and matches no log. The witness also names the member id that
used a confirmation, so a snapshot that brings that file back after a rejoin does not pass.

**Tests.** `TestRepeatedRollbacksAreDetected`, `TestRollbackAfterARebootDoesNotConfirmTheLog`, `TestUsedConfirmationIsInvalidAfterARejoin`.
