# A rollback failed on a full disk

**Found by** a model tester of the client.

**Symptom.** After a failed write of the index, deleted directories could not be created again, and the backups were deleted.

**Cause.** The partial `index.lock` and the new files held the last blocks.

**Fix.** Both are freed first. A backup that cannot return stays for the next write, if there is room for its record.

**Test.** `TestFailedRollbackKeepsItsBackupsForTheNextWrite`. The full disk itself was checked once, on an ext4 image, and has no Go test.
