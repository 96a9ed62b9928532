# A cache replica with a later log made every recovery give up

**Found by** a model tester of the operator's tools.

**Symptom.** `recover` exited with 0, and the new cluster logged `takes no request` for good.

**Cause.** `recover` ignored the cache's log, and the successor did not.

**Fix.** A member that the table lists as a cache does not contest by its log, and discards it to join. A leader that it reports still contests.

**Limit.** A cache that was added after the end of the survivor's log is unknown to the successor, and counts as any member.

**Tests.** `TestCacheWithALaterLogJoinsTheSuccessor`.
