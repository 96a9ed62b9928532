# One failed replay attempt took provisional commits off a local branch

**Found by** a model tester of the core, by reading. A regression of [the omission of tips](blocked-replay-prevents-locks.md).

**Symptom.** After one failed attempt, a fetch moved `origin/main` to the committed tip, and `git pull --rebase` dropped the office's commits. They came back with the replay.

**Cause.** `isReplayBlocked` took any failure for a permanent one.

**Fix.** It requires a suspended token, a damaged entry, or seven consecutive failures, which take 16 seconds.

**Cost.** No fetch at that replica counts as contact during those 16 seconds.

**Left.** After them, [only a clone with setup](pull-drops-commits-of-a-blocked-replay.md) keeps the commits.

**Tests.** `TestFetchHasTheProvisionalTipAfterOneFailedReplay`. The two tests of the omission now wait for it.
