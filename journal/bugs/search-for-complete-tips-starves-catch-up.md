# The search for complete tips kept a replica from catching up

**Found by** a model tester of the limits, on 32 cores.

**Symptom.** After a partition of 40 s at the design load, a replica's lag grew for as long as the load lasted. `findNewestCompleteTip` took 76% of its CPU.

**Cause.** A lagging replica has no majority, so each fetch searched each moved branch for its newest tip with all LFS objects. Catching up keeps moving the branches.

**Fix.** While it reaches a majority and lags, it searches nothing. It serves the last served tip, or the oldest one that has the pushes which it has acknowledged.
Serving the newest tip instead was rejected: the link may fail again before its LFS objects arrive.

**Cost.** That office's fetches get no newer tips until the replica has caught up. They are marked stale either way. The 32-core run was not repeated.

**Test.** `TestReplicaThatIsCatchingUpSearchesForNoCompleteTip`.
