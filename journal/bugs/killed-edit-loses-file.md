# A killed edit in a shared clone lost the file

**Found by** a model tester of the client.

**Symptom.** The only copies were in `.git/causal-write`, which the next command deleted.

**Cause.** To make another account's file writable, `edit` replaces it with a copy. It stored nothing first.

**Fix.** It stores the content, and records the path of the backup. The next write returns such a file before it removes the directory.

**Test.** `TestNextWriteReturnsAFileThatAKilledCopyHasMovedAway`.
