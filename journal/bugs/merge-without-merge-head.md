# A failed merge left conflicts without MERGE_HEAD

**Found by** a model tester of the client.

**Symptom.** `abort` found nothing to cancel, and a commit had one parent.

**Cause.** The state files were written after the last point of rollback.

**Fix.** Their failure rolls back the index and the files. Writing them first was rejected: after a kill, a commit would record the merge without its changes.

**Test.** `TestMergeThatCannotRecordItsStateChangesNothing`.
