# The fault test verified a restore that was still copying

**Symptom.** `TestCacheEvictionAndLostDisks` failed once in about four runs, with "replica a did not reset a cursor from before the restore" for all four replicas.

**Wrong guess.** That a restore with `--defer-lfs` kept the old epoch. The first line of the error had the cause, and the four violations were its consequence.

**Cause.** The audit ended with `causald verify`, which rightly reports a pending restore as a problem. The audit then returned before it had sent the old cursor, and the checker
took the empty list of resets for a violation. The test passed only when the copy had finished before the audit did, so it also never proved what its comment claimed: that the audit met a restore that was still copying.

**Change.** The product is unchanged. The test withholds one object of another repository from the backup, so the restore cannot finish. The audit, the new locks and the old cursor all run then, and
the test asserts that the restore is still pending. It returns the object, downloads it, waits for the end of the restore, and only then verifies. Every earlier check remains, with the same faults and seed.
