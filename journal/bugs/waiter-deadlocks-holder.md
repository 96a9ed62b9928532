# A waiter for two files deadlocked with the holder of one

**Found by** a model tester of the core. Bob waited for `a` and `b`. Alice held `a` and needed the free `b`, which was reserved for Bob, and the advice was to wait.

**Cause.** Tickets order the waiters among themselves, and say nothing of holders.

**Fix.** For a free file, the caller passes the waiters whom their own locks block, directly or through other waiters. Finding those scans the scope's
queues, only when a free file has a waiter ahead of the caller who also waits for other files.

**Left.** Cycles of holders: see [holders-wait-for-each-other.md](holders-wait-for-each-other.md).

**Test.** `TestWaitersDoNotReserveAFreeFileAgainstTheHolderThatBlocksThem`.
