# Refusals from stale state lacked the stale mark

**Found by** a model tester's checker under load: a cut-off replica denied an acknowledged branch and scope without `Causal-Stale`.

**Cause.** Five handlers returned an error before they set the header, and the feed dropped the flag with its error.

**Fix.** They set the header first. It costs nothing.

**Test.** `TestACutOffReplicaEndsWatchesRefusesLocksAndStillServesReads`.
