# An unfinished restore made the next cluster lose pushes

**Found by** a model tester of backups.

**How it showed.** A restore of the newest snapshot was interrupted, and an older snapshot was restored into the same data
directory. The new cluster acknowledged pushes that no replica ever stored.

**Cause.** Installing a snapshot keeps the outbox. The first snapshot's inline packs stayed, with sequence numbers above the
restored state's, and reached the peers in the Raft snapshot. The ingestion cursor jumped to them, past every later push.

**Fix.** An install deletes the packs above the snapshot's sequence. A restore builds its state in `restoring/` and renames it
only when it is complete, and reuses nothing of an earlier attempt but the verified LFS objects.

**Cost.** A repeated restore copies the Git objects again.

**Tests.** `TestSnapshotDeletesThePacksOfLaterCommands`, `TestPushIsStoredAfterAnUnfinishedRestoreOfANewerSnapshot`.

**Not done.** Deleting a `state` or `git` directory that the restore finds: an operator who has removed only the log may have the
last copy of newer commits there. They are moved to `corrupt/` instead.
