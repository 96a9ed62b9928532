# A backup verified no LFS object if the old snapshots were deleted first

**Found by** a model tester of the operator's tools.

**Symptom.** A corrupt object stayed in the directory, and the restore failed.

**Cause.** No snapshot was taken to mean an interrupted first backup.

**Fix.** Without a snapshot whose name is a past time, each object's window starts at its file's modification time. A resumed first backup still reads almost nothing.

**Tests.** `TestBackupLeavesAForeignDirectoryAndVerifiesOldObjectsWithoutASnapshot`.
