# Each refusal of a reserved file scanned all queues of its scope

**Found by** a model tester of the core's fixes. Beside an unrelated wait for 20,000 files, a `queued` refusal took 47 ms instead of 1.5 ms.

**Cause.** `findBlockedLeases` ran whenever a free file had a waiter ahead of the caller.

**Fix.** The scan is skipped if those waiters wait for only that file, which their lease ids show.

**Limit.** The scan still runs if one of them waits for several files.

**Failed attempt.** Skipping it for a caller who holds no file with a queue needs a scan of the scope's locks. On a loaded machine,
that raised a refusal from 1.3 to 56 ms beside 40,000 locks, half of them the caller's.

**Test.** `TestQueueOfSingleFileWaitsNeedsNoScanOfOtherQueues`.
