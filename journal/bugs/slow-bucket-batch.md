# A distant bucket refused every large push

Found by a model tester of the operator's tools. With a shared bucket 170 ms from two offices, a push of 2,100 LFS files always
got `no_quorum`.

**Cause.** A batch of 2,048 lookups had to end within 20 s.

**Fix.** Until a majority has answered, the timeout grows by a second for each 16 lookups. The fix for [silent
holders](obj1-silent-holder.md) had extended it only while an object had no copy, which missed this case.

**Cost.** Such a push waits up to 148 s for stores that hang.

**Test.** `TestConfirmWaitsForAMajorityWhoseBatchOfLookupsIsSlow`.
