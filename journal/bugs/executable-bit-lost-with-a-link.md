# A carry or a merge undid an asset's executable bit

**Found by** a model tester of plain work.

**Cause.** Both took the whole tree entry from the link's revision, although a chain orders only contents.

**Fix.** `MergeMode` merges the bit from the merge base.

**Regression.** A model tester of the fix found that this undid a `chmod -x` after a squash. A bit that the other side has had and reverted no longer counts.

**Tests.** `TestExecutableBitOfAnAssetSurvivesAnotherBranchsEdit`, `TestMergeAfterASquashAcceptsTheTrunksLaterChanges`.
