# An abort overwrote ignored files, a submodule edit and a concurrent save

**Found by** a model tester of the client.

**Symptom.** Each was gone after exit code 0. So was an untracked file after a cherry-pick of several commits in a sparse clone, and the exact bytes of a binary under `eol=lf`.

**Cause.** The abort listed the changes once, took the branch for its target, and left the rest to Git's hard reset.

**Fix.** It writes through the update, to the commit that Git has recorded. See [One check before a file is replaced](../one-check-before-a-replacement.md). A directory in place of a deleted file no longer blocks it unless it must write that file, so the incoming commit of `TestAbortInASparseCloneKeepsUntrackedFilesBelowAReplacedFile` now changes the file.

**Test.** `TestNoWriteLosesASavedByte`, `TestAbortNamesTheIgnoredFileAndTheSubmoduleFileThatBlockIt`, `TestAbortRestoresTheStateFromBeforeTheOperation`.
