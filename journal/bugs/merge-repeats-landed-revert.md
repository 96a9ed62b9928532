# A merge applied a landed revert again

**Found by** a model tester of submits.

**Symptom.** A change and its revert had landed as copies, and another user made the change again. `git causal merge` undid it.

**Cause.** The merge of a file one commit at a time included the commits that the merge base already had as copies.

**Fix.** `mergeRepeatedChanges` omits them.

**Test.** `TestMergeDoesNotRepeatALandedRevert`.
