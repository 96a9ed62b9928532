# A backup deleted `scratch` in a directory that was no backup

**Found by** a model tester of the operator's tools.

**Symptom.** A file share with a directory `snapshots` lost its directory `scratch`.

**Cause.** Any directory with `snapshots` counted as a backup.

**Fix.** It also needs a file that only a backup writes, or must have nothing else.

**Tests.** `TestBackupLeavesAForeignDirectoryAndVerifiesOldObjectsWithoutASnapshot`.
