# A follower kept bulk batches without a bound on their size

**Found by** reading. No run has shown it.

**Cause.** A follower keeps a bulk batch until an append omits its bytes, or for a minute. An append of a committed or repeated entry
omits nothing, so a lagging follower kept a minute of all bulk traffic.

**Fix.** Above 64 MiB, each tick drops the oldest batches. An append that needs a dropped one is ignored, and its repetition is complete.

**Test.** `TestBulkBatchesThatNoAppendTakesAreBounded`.
