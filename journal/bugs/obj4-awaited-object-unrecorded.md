# An LFS object that turned up after an import was never replicated or backed up

**Found by** model testers of backups and of imports, independently.

**How it showed.** After `import --allow-missing-lfs`, the object's upload was interrupted or met a replica without a majority. A repeated
upload, `verify`, `backup` and `restore` all exited with 0, and the restored cluster lacked the object.

**Cause.** Only the end of a successful upload with a majority wrote the object's record, and repair and backup read only records. A later
upload batch found the local copy and asked for nothing.

**Fix.** An upload of an awaited object succeeds only with its record, and a batch asks for it until then. Each replica also records the
awaited objects that its store has: at start, hourly, and before each `verify` and `backup`. That repairs clusters that the bug has hit.

**Cost.** Such an upload fails without a majority. While a repository has awaited objects, those steps list its LFS store once more.

**Test.** `TestLFSObjectsThatTurnUpAfterAnImportAreReplicatedAndBackedUp`.
