# One corrupt pack, or a read-only backup, blocked the whole restore

**Found by** model testers of backups and of the operator's tools.

**How it showed.** One corrupt byte in any repository's pack ended the restore with `broken pipe`. A backup on a read-only file system could
not be opened.

**Cause.** Restore opened the backup's stores for writing, stopped at the first repository that failed, and preferred the writer's error to
the reader's.

**Fix.** Restore opens a scratch repository of symbolic links to the backup's packs, so the store's own recovery can rebuild indexes and set
packs aside without touching the backup. It lists the refs that it cannot complete and names the pack, and `--skip-lost` goes on without them.
A clone can then push the lost tips.

**Limit.** A corrupt pack is lost whole, with the later packs that need it.

**Tests.** `TestCorruptPackBlocksNeitherTheRestoreNorTheBackupOfOtherRepositories`, `TestBackupOnAFullDiskKeepsIntactPacksAndRestoreOnlyReadsThem`.

**A wrong guess.** The first version of the test expected the restored cluster to lack the tip. It had it: the snapshot's outbox still held
every pack of so young a repository. So restore can list a ref that the cluster then repairs by itself.
