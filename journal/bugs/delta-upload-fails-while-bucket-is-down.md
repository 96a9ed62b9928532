# No edited asset could be submitted in an office whose bucket was down

**Found by** a model tester of assets (assets 11).

**Cause.** The replica could not open the delta's base, and answered 503, which the client repeats unchanged.

**Fix.** Any failure to open a base is "not found". The client then sends the whole object, which the peers store.

**Test.** `TestTheBaseOfADeltaIsNotFoundWhileTheStoreIsDown`.
