# A lock stays although its reply was lost (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

**Symptom.** `git lfs lock` reports a failure, and the user holds the lock.

**Why no fix exists.** The server sees the same events whether or not its last message arrives. Withdrawing in both cases would take the lock from a user who was told
that they have it, which breaks P1. A further confirmation only makes another message the last. `git causal` repeats its request, and git-lfs does not.

**Test.** `TestKnownIssueStockLockStaysAfterItsReplyIsLost`.
