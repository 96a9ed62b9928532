# A replay landed on another scope's branch of the same name

**Found by** a model tester of the core.

**Symptom.** Both offices created a branch `fix`, in different scopes. The cut-off office's commit was merged into the majority's.

**Cause.** The creation counted as landed, because its tip was an ancestor. The next entry had epoch 0, which is never compared.

**Fix.** The journal keeps the planned scope of a new branch, and later entries inherit it. `isRewritten` compares it with the
branch's.

**Cost and limits.** Entries of earlier releases have no scope. Two new branches of one name in one scope are still merged.

**Test.** `TestReplayDoesNotLandOnABranchOfTheSameNameInAnotherScope`.
