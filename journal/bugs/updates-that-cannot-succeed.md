# Three updates failed without a reason

**Found by** a model tester of the client.

**Symptom.** A changed symbolic link in a worktree on another file system, a pointer without `filter=lfs` under `core.autocrlf`, and two files with one corrupt object.

**Cause.** The link's copy has a new mtime. The pointer had other line ends than its blob. Both files removed the object.

**Fix.** A moved link is compared by type, a written pointer by what it names, and an object may be absent already.

**Test.** `TestUpdateWritesAPointerWithoutTheFilterAsText`, `TestUpdateReplacesACorruptObjectOfSeveralFiles`, `TestCopyOfASymbolicLinkCountsAsUnsaved`.
