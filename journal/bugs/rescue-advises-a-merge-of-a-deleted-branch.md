# `rescue` advises a merge of a deleted branch

**Found by** the model test, seed 7101045 (`no-progress`). It also fails at `5dbbac8`.

**Symptom.** A clone has an unpushed merge of `props`. Someone deletes `props` on the server, and another edit of a merged asset lands. `rescue` saves that asset, and advises `git causal merge props`. That is refused because the server has no such branch, and its advice, `git push origin props`, fails too. The rescue branch has the asset, and the submit of the other changes succeeds.

**Cause.** `rescue` fills `UnmergedBranches` from `FindBranchOf`, which reads only the clone's refs. The clone still has the deleted branch's remote-tracking ref.

**Fix.** `rescue` asks the server, and omits a branch that it lacks. It then prints its usual advice to redo or restore the edit.

**Test.** `test/model/testdata/rescue-from-a-merge-of-a-deleted-branch.steps`.
