# A webhook's batches stayed small after status 413

**Found by** a model tester of access (access 11): 470 of 2,000 changes arrived in 25 s.

**Cause.** The size was only ever halved.

**Fix.** It doubles after 8 full batches. A receiver with a fixed limit gets one request in nine that it refuses.

**Test.** `TestBatchesGrowAgainOnceTheReceiverTakesThem`.
