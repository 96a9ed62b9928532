# A merge ignored another scope's delete or move

**Found by** the model test, seed 3101064 (`copied-unasked`). A scope started without a file, and both scopes then reverted its delete.
When the other scope moved the file, `git causal merge` kept the old path and added the new one. When it deleted the file, the merge kept it without a question.

**Cause.** All deletes have the same content, so the planner located Theirs at the chain's base link, which is the absence that the scope started with.
The merge base had the other scope's revert and was at no link. Ours therefore appeared to follow Theirs.

**Fix.** `isDeletedInSourceScope`: if Theirs is from another scope and removes the file of the merge base, it is not at the base link. The merge then treats it
like any other scope's change, and asks for a side unless it derives from this scope's head.

**Tests.** The model's scripts `merge-of-another-scopes-move-over-a-reverted-delete` and `merge-of-another-scopes-retracted-move-over-a-reverted-delete`.

**Wrong guess.** The first diagnosis blamed the retract. The script failed alike without the retract, and without the edit.
