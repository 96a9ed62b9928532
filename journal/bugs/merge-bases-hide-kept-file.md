# A merge with two bases deleted a text file that a user had chosen to keep

**Found by** the model test, seed 4101074.

**Symptom.** `props` added a script, and `main` copied and then deleted it. `git causal merge main` conflicted on `props`, and the user kept the file.
`lighting`, which had merged `props` earlier, took the delete. `main` merged `props` and then `lighting`, which deleted the file without a conflict.

**Cause.** That merge has two bases. Git merges them without the conflict that `git causal merge` adds for an undone change,
so the virtual base had the file, and only the delete looked like a change.

**Fix.** With two bases, a file conflicts if it is ambiguous between them, the sides differ, and neither side has changed it except in merges.

**Rejected.** A conflict for every ambiguous file in which the sides differ: it would also stop each later edit or delete.

**Left.** Three or more bases, and a file that a side has also edited since, keep Git's result.

**Test.** `TestMergeConflictsWhereItsSidesMergedOneDeleteDifferently`.
