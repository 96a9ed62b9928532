# An abort deleted untracked files in a sparse clone

**Found by** a model tester of the client's fixes.

**Symptom.** During a conflict, a user replaced a tracked file with a directory. The abort deleted the files in it, with no copy.

**Cause.** The abort relied on Git's check for untracked files, which did not stop it in a sparse checkout.

**Fix.** It refuses if a file that it must write is an ancestor of an untracked path, or the reverse.

**Test.** `TestAbortInASparseCloneKeepsUntrackedFilesBelowAReplacedFile`.
