# A restore failed if `git` was a volume

**Found by** a model tester of the operator's tools.

**Symptom.** A mount point could not be renamed. A symbolic link was moved away, and the objects went to the log's volume.

**Cause.** The restore set `git` aside even if it was empty, and removed it after a failure.

**Fix.** An empty `git` stays, and a failure removes only its entries. A volume with data is refused with advice.

**Tests.** `TestBackupAndRestoreUseNewVolumes`.
