# An abort destroyed an edit in a submodule

**Found by** a model tester of the client.

**Symptom.** With `submodule.recurse`, the advised abort exited with 0, and a locked asset's edit was in no file or stash.

**Cause.** `git merge --abort` is `git reset --merge`, which obeys that setting.

**Fix.** The abort turns it off, as every other write does.

**Test.** `TestAbortWithSubmoduleRecursionKeepsAnEditInTheSubmodule`.
