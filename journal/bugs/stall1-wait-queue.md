# The wait queue deadlocked, or passed over its first waiter

**Found by** model testers of request histories and of large input. Two users who waited for the same two free files waited for good. The first waiter for a directory of 10,000 files lost its turn.

**Cause.** A waiter who left one queue rejoined it at the end, and stayed first in the other. Each poll also rewrote the queue, which is in the read set of a grant, so a slow grant conflicted until its entry lapsed.

**Fix.** A wait has one ticket in all its queues. Its deadline is in a lease record, which only a command that finds it lapsed has in its read set.

**Cost.** A poll that adds a path loses its position. Waiters get tickets in the order of their first poll after the upgrade. A large grant still starts again when someone joins or leaves one of its queues.

**Tests.** `repo/queue_test.go`.
