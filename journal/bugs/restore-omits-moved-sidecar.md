# A restore omitted the edit of a sidecar that a stock merge had moved

**Found by** the model test, with seed 9950012.

**Symptom.** The texture went to its new path without its import setting.

**Cause.** `findSidecars` found none beside the version, and kept the current one.

**Fix.** If the version had sidecars when it was committed, they come from the asset's later path in the same revision, unless their GUID differs. Those of the earlier commit were rejected, because they lack what the merge combined.

**Test.** `TestRestoreTakesTheSidecarThatAStockMergeHasMoved`.
