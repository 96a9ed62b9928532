# Restore accepted a damaged snapshot, and backup kept a known corrupt object

**Found by** model testers of backups and of the operator's tools.

**How it showed.** With one flipped bit in a snapshot, restore exited with 0 and a part of the state. After `restore --skip-lost` and a new
upload, the next backup exited with 0 and kept the corrupt file.

**Cause.** S2 skips chunks whose type has the top bit set, without a checksum, and the misaligned frames then looked like the end. A backup
trusted a file's size until its turn in the 32-day cycle.

**Fix.** The reader refuses skippable chunks and data after the last frame, which protects old snapshots too, as a new digest would not. A
restore may not write to the backup, so it marks a corrupt object in the restored state, and every backup verifies marked objects. Git packs are
verified by every backup. `backup --verify-all` serves after a drill, whose marks the real cluster never sees.

**Cost.** Each backup reads its directory's Git packs.

**Tests.** `TestSnapshotWithASkippedChunkOrTrailingDataIsRefused`, `TestBackupListsALostLFSObjectAndHasEverythingElse`,
`TestBackupVerifiesAllObjectsOnRequest`.

**Not done.** Verifying everything after each restore: at 60 TB it would delay the first backup of the new cluster.
