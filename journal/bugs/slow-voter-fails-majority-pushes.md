# One voter's slow link failed the majority's pushes

**Found by** a model tester of the core, before a release had the fault.

**Symptom.** With one follower at 2 Mbit/s, 100 pushes of 180 KB at the other two replicas were not all accepted. With that follower cut off they were.

**Cause.** The leader appended a bulk command only when every reachable voter had it. The timeout covered a link without progress, not a slow one.

**Fix.** A voter that lacks a command after 3 s, while a majority has it, is bypassed for 10 s. All 100 pushes then took at most 3.8 s. On links of
20 Mbit/s, locks beside small pushes still took at most 0.2 s.

**Cost.** The bypassed voter gets the bytes in its entries, so its own office's requests wait behind them, and it may refuse as lagging.

**Test.** `TestBulkCommandsOfAMajorityDoNotWaitLongForASlowVoter`.
