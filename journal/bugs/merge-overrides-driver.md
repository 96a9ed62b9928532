# A merge ignored the merge driver of a file with several commits

**Found by** a model tester of submits.

**Symptom.** `git causal merge` merged lines cleanly where the file's driver reported a conflict.

**Cause.** The merge one commit at a time used `git merge-file`, which reads no attributes.

**Fix.** A result that differs from Git's is computed again with `git merge-tree`.

**Cost.** Several processes for each commit of such a file.

**Test.** `TestMergeOfSeveralCommitsKeepsTheConflictOfAMergeDriver`.
