# `restore` looped at a clean file with CRLF line ends

**Found by** a model tester of clients. Under `core.autocrlf=true`, `restore` advised `rescue`, which had nothing to save.

**Cause.** `git hash-object` converts line ends without Git's exception for an index entry that already has CRLF, so the inventory saw an edit.

**Fix.** A working file with exactly the staged blob's bytes is that version. An edited file is hashed a second time for this.

**Test.** `TestRestoreReplacesAnUneditedFileWhoseLineEndsGitWouldConvert`.
