# An untouched submodule conflict was called resolved

**Found by** a model tester of the client.

**Symptom.** `merge` called it a text conflict, `status` a delete, and the first remedy of `submit` published the user's commit without the colleague's.

**Cause.** A path without conflict markers counted as resolved, although Git writes none for a submodule or a symbolic link.

**Fix.** Only regular files count as resolved that way. While the submodule's checkout lacks a side, `merge` and `status` print the merge to run in it.

**Test.** `TestSubmoduleConflictIsResolvedWithBothSides`.
