# A recovered cluster gave way to a later log only if its leader met that log

**Found by** a model tester of the operator's tools.

**Symptom.** An old member reached only a follower. The successor took writes, and an acknowledged edit was lost.

**Cause.** Each member kept the contest in its own memory, and only the leader read it.

**Fix.** Pings carry it, so every member of a pending successor learns it and passes it on, also to one that restarts.

**Limit.** A first write that the leader takes before that ping arrives still completes the recovery, as one does before the old member's own ping.

**Tests.** `TestLaterLogThatOnlyAFollowerMeetsContestsTheRecovery`.
