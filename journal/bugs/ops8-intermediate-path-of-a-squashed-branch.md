# An import adopted an intermediate path of a squashed branch

**Found by** a model tester of rollbacks.

**Symptom.** A branch created a file and renamed it, and `main` squashed the branch. After the import, `main` could not lock the first path.

**Cause.** The search for the predecessors of a landed edit stayed at one path.

**Fix.** From a file's creation it continues at the deletes of the same commit, unless the trunk's tip has the deleted file.

**Test.** `import_ignores_the_intermediate_paths_of_a_squashed_branch` in `imports.txtar`.
