# A conflict with a symbolic link hid the other side

**Found by** a model tester of plain use.

**Symptom.** One user replaced a text file with a symbolic link, and another edited it. `merge` named the path twice and advised a text editor.
The edit was not on disk, an editor would have changed the link's target, and the advised commit dropped the edit.

**Cause.** The client removes the `PATH~COMMIT` file of Git's merge. The server's plan asks for a choice only if that file met a directory.

**Fix.** `merge` asks for `--ours` or `--theirs` where both sides have the conflicting path and one has a symbolic link. The client decides this, so the protocol is unchanged.

**Rejected.** Deciding it in `planMerge`: a rebase counts an undecided path as stale, so `submit` would advise `rescue` instead of `merge`.

**Test.** `TestMergeOffersBothSidesOfAConflictWithASymbolicLink`.
