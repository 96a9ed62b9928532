# A copy of a linked worktree had its locks, and reverted a submitted edit

**Found by** a model tester of the client.

**Symptom.** After `cp -a` of a linked worktree and a submit in the original, a submit in the copy published the old version.

**Cause.** Both directories point to one Git directory, so they share HEAD, the index and the identity. The copy's old file looked like an edit.

**Fix.** Commands refuse to run if the Git directory's `gitdir` file names another directory that still points to it. A renamed worktree works.
A second identity would not do, because text files would still be reverted.

**Test.** `TestCopyOfALinkedWorktreeIsRefused`.
