# A sidecar conflicts after the carry of its asset's delete is reverted

**Found by** the model test, seeds 7100116 and 7100152 (`harmless-refused`). Both also fail at `5dbbac8`. Open.

**Symptom.** `main` deletes an asset. Another branch takes that delete with `lock --take`, reverts the carry, and submits. `git causal merge` of that branch into `main` merges the asset, but exits with 6 for a text conflict in its sidecar, which nobody has edited. The merge stops before it commits.

**Cause**, from reading the code. The branch makes and undoes a change that `main` has. For a text file that is ambiguous, so `AddIncomingRevertConflicts` adds a conflict. The chain orders the asset's delete and revert, but `decideSidecars` and `addSidecars` override only Git's own conflicts, and not those in `RevertConflictPaths`.

**Fix.** None was attempted. The plan could resolve such a conflict if one side lacks both files and the chain keeps the asset. It must still report a reverted setting.

**Test.** `test/model/testdata/open/merge-of-a-reverted-carry-of-a-delete.steps` is an expected failure.
