# A removed replica acknowledged a push as provisional

**Found by** a model tester of the core.

**Symptom.** A push in flight during `member remove` succeeded, and never reached the cluster.

**Cause.** The removal ends the replica's quorum, and any push without a quorum was journaled.

**Fix.** `journalPush` refuses once the replica knows of its removal. `member remove` tells the admin to keep the `provisional`
directory.

**Cost and limits.** A replica that is removed while it is cut off cannot know, so the admin must move its entries.

**Test.** `TestRemovedReplicaDoesNotJournalAPushInFlight`.

**Failed attempt.** The first check was for `Status.Err` being `ErrRemoved`. The test passed and the tester's script still failed: the pending
commands fail while the error is `ErrMustRejoin`. The check now reads the member table.
