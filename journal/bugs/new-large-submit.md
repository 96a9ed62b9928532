# A large submit undid a concurrent delete, or lost its own revert

**Found by** a model tester of the core, in code that no release had.

**Symptom.** While a submit of 600 files was staged, another user deleted a file that it moved, or landed a change that it made
and reverted. Both were acknowledged, and the file or the change stayed.

**Cause.** The merge of the two tips accepted an identical change, and saw only the net diff of the staged side.

**Fix.** `MergeLarge` refuses any path that the tip changed and any staged commit changes.

**Cost.** The staged submit keeps the set of its paths in memory.

**Test.** `TestLargeSubmitIsRefusedIfAFileThatItRestoresChangesWhileItIsStaged`, and the shared delete in
`TestSubmitsLandWhileALargeOneIsStaged`.
