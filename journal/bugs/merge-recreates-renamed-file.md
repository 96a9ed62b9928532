# A merge recreated a renamed text file

**Found by** a model tester of the client's fixes.

**Symptom.** One branch deleted a file and reverted that. Merging it into a branch that had renamed the file conflicted, and left both paths.

**Cause.** The rename's absent source counted as a squashed copy of the delete.

**Fix.** Git's result stands for a path that Git detects as the source of a rename on the current branch.

**Test.** `TestMergeOfARevertedDeleteKeepsARename`.
