# `submit` published another asset's GUID after `git stash pop`

**Found by** the model test, in seed 9910328, and reproduced by a model tester of workflows.

**Cause.** Git applied the stashed sidecar at the moved asset's new path, and only `restore` compared GUIDs.

**Fix.** [The check of every submit](../asset-identity.md).

**Tests.** `TestSubmitAfterAStashPopAcrossAMoveKeepsTheGUID`, `TestSubmitAsksBeforeAnAssetLosesOrSharesItsGUID`, `TestSubmitAsksAboutAGUIDThatAStockMergeHasRepeated`.
