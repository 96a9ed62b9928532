# A restore did not name the heads that were purged after its snapshot

**Found by** a model tester of the operator's tools.

**Symptom.** Restore and `verify` passed, and a stock clone then failed.

**Cause.** The tombstones of `purged.json` were applied silently.

**Fix.** Restore lists each head and trunk's version that has one.

**Tests.** `TestRestoreTakesTheLatestStateWhateverItsName`.
