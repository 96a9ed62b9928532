# STALL8: an overloaded replica held requests instead of refusing them

**Found by** a run of `failover` at scale `studio`, in which grants took up to 3 minutes.

**Most of that wait was the driver's.** It queues requests for its 8,000 connections, and now reports that time by itself. In `mixed` with one core per replica, at
a load average of 73 to 943, grants took up to 121 s. The median attempt waited 12.6 s in the driver, and 1.3 s for the replica.

**Two causes were the server's.**

1. A lock request had no bound on its total time. One replica held 310 of them until their clients left after 30 s. In the next run, goroutine profiles showed up to 1,900 that waited for the Git objects of recent pushes.
2. By reading: a submit stayed in the sequencer's queue after its client had left. A forwarded one then counted against no limit, and each retry added another.

**Fix.** A lock request of up to 1,000 paths is refused after 25 s. A queued submit is removed when its request ends.
In the same overload, at a load average of 128 to 436, the slowest of 397,498 attempts took 25.4 s.

**Cost.** A lock that would have been granted after 25 to 30 s needs a retry. Pushes and fetches still wait up to 30 minutes in their bounded queues, because Git does not retry.

**Tests.** `TestLockThatKeepsConflictingIsRefusedAfterItsTimeout` and `TestSubmitLeavesTheQueueWithItsClient`.
