# The model test rejected Git's directory rename split

**Found by** the model test, seed 7101077 (`no-advice`). It also fails at `5dbbac8`. The error was in the test.

**Symptom.** One branch moves a directory's files to two directories, and another adds a file to it. Stock `git merge` stops with `CONFLICT (directory rename split)` and no unmerged path, also in a clone without setup. `git causal merge` succeeds.

**Cause.** The model knew only `implicit dir rename` as a conflict of Git's that leaves no unmerged path.

**Fix.** It also recognizes this message, commits Git's result, and checks that like any merge. Every other stop without a conflict is still a violation.

**Test.** `test/model/testdata/stock-merge-of-a-file-in-a-split-directory.steps`.
