# A backup to a new ext4 volume was refused

**Found by** a model tester of the operator's tools.

**Symptom.** `is neither empty nor a backup directory`.

**Cause.** The volume's root has `lost+found`.

**Fix.** That entry is ignored.

**Tests.** `TestBackupAndRestoreUseNewVolumes`.
