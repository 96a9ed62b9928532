# A former holder overtook an earlier waiter

**Found by** a model tester's recorded load.

**Symptom.** A user who waited for one file released another, and polled for both at a replica that lacked the release. They kept their old ticket in both queues.

**Cause.** The choice of the ticket read the file's holder outside the read set.

**Fix.** It requires the records that decide the ticket, and those that decide a sidecar's queue. A first poll and a renewal require none, so a busy file does not delay them.

**Test.** `TestFormerHolderJoinsBehindAWaiterAlthoughItsOldViewLacksTheRelease`.
