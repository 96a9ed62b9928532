# The check for lost reverts skipped a merge with two bases

**Found by** a model tester of submits.

**Symptom.** Both sides had merged the same two branches. A pull dropped the revert of a submitted commit, and its push was accepted.

**Cause.** `ListLostReverts` returned nothing unless the parents had exactly one merge base.

**Fix.** It checks from each base. A base counts for a file only if it gives the committed result, so no virtual base is needed.

**Limits.** A file for which no single base gives Git's result is not checked.

**Test.** `TestPullWithTwoMergeBasesThatDropsARevertIsRefused`.
