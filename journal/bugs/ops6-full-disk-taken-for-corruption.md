# A backup that was low on space moved intact packs aside

**Found by** a model tester of backups.

**How it showed.** With one truncated pack index and a disk at its reserve, a backup moved every pack to `corrupt/`, and no earlier
snapshot restored.

**Cause.** A pack without an index is received again. Every error of that stream counted as corruption, and the disk meter reports a full
disk as one. Replicas and restores opened repositories in the same way.

**Fix.** Only `EIO` counts. A restore also tries the packs in `detached/` and `corrupt/`, so backups that the bug has hit restore again.

**Cost.** A repository that needs an index rebuilt does not open until its disk has room for that pack.

**Test.** `TestBackupOnAFullDiskKeepsIntactPacksAndRestoreOnlyReadsThem`.
