# Intact voters that waited, and a majority that is really lost

## Problem

Replica c lost its disk. b was stopped, `chown -R` ran on its data with the same owner, and b and an empty c were started. The cluster never
had a leader again. The log took a change time later than its last record for a copy into the existing file, and a copy waits for every
voter, c's lost id included. A kill between the two writes with which `wal.Open` refreshed its stamp did the same. The only way on was a backup.

## Telling a copy from administration

After `cp -a` into the existing files and after `chown`, the inode, birth time and modification time all fit the content, and the change time is late.
So no attribute of the segment can tell them apart, and the evidence has to be elsewhere.

| Option | Verdict |
|---|---|
| Also stamp the mode and the labels | A `chown` to the same owner changes neither. Not built |
| Drop the check | A copy into the existing files would grant a lock twice again. Not built |
| Begin a new segment at each start | It misses a copy of a running replica, and `rsync --delete` would remove the new segment and leave a valid old log. Not built |
| The log's end in an extended attribute | `cp -a` copies it, and some file systems have none. Not built |
| The log's end in a file's name | Kept. A copy adds the old name beside the current one. A tool that deletes the current one must create the old one, and the name holds its inode and birth time |

The marker is renamed only after a sync and is never synced itself, so a crash can only leave it behind the log. It needs no clock, and it also catches
what the change time did not: a copy that is less than a second old, and damage to the last synced record.

The first version (commit "Detect a rolled-back log by an end marker") renamed it inside `Append`, which looked free on a quiet disk. Beside eight threads
that create, sync and rename files it was slower in seven of eight pairs. So a goroutine renames it, at once and then at most every 100 ms.
`BenchmarkAppend` with 4 commands, alternating, on ext4 without a journal, on a shared virtual machine:

| Disk | Version | p50, ms | p99, ms |
|---|---|---|---|
| Quiet | No marker | 0.26; 0.23; 0.21 | 0.70; 0.68; 0.57 |
| Quiet | Rename in `Append` | 0.27; 0.17; 0.23 | 0.55; 0.73; 0.62 |
| Busy | No marker | 1.07; 1.45; 1.31; 1.29 | 8.1; 9.2; 8.1; 7.5 |
| Busy | Rename in `Append` | 1.24; 1.59; 1.70; 1.85 | 7.5; 8.1; 8.8; 9.0 |
| Busy, second series | No marker | 1.06; 0.88; 1.34; 1.48 | 6.3; 5.9; 7.6; 7.0 |
| Busy, second series | Rename in `Append` | 1.04; 1.26; 1.45; 1.52 | 6.6; 6.8; 7.7; 9.7 |
| Busy, second series | Rename on a goroutine (kept) | 0.97; 1.15; 1.26; 1.40 | 7.7; 6.4; 7.2; 8.0 |

The machine's load average was near 200 in the busy runs. A journal would make a rename wait longer; that was not measured.

A tool that walks the directory of a running, busy replica may now report that the marker has vanished, as it may for an upload's spool. Such a copy lacks
the marker, so only the peers notice if it is put back with both `--inplace` and `--delete`. Treating an absent marker as a rollback would close that,
but would make a start depend on how a file system recovers an unsynced rename.

A log from an earlier release has no marker and counts as an original. Keeping the old rule for it would have kept the fault for anyone who runs `chown`
while upgrading. The price is that only the peers notice a copy into the existing files just before the first start of this release.

## Where the wait is right

If b's log really is a copy and c's disk is gone, nobody knows whether b and c acknowledged something that the copy lacks. Ending the wait when c returns
empty would turn "an old disk and an empty disk" into a silent loss. So the cluster waits, says why, and leaves the decision to an admin.

## Rebuilding

| Option | Verdict |
|---|---|
| Force a smaller member table into the same log | A returning member with later entries is a fork, and the rule for forks stops the smaller side, which would be the rebuilt one. Not built |
| Back up the survivor offline, and restore | It copies terabytes, and old members would ignore the new cluster and could form their own. Not built |
| A request to the running survivor | Authorizing it needs a majority, and the state would change under running requests. Not built |
| A new cluster id in place, whose table names the old cluster and its last entry | Kept |

- Uncommitted entries are applied. A survivor stores its commit index lazily, and the lost voters may have acknowledged any entry that it has.
- That makes an interrupted run dangerous: a state with an uncommitted entry must not return to the old cluster. The first step therefore marks the log.
- A successor that has taken no command stops nobody who has more than it. Otherwise running the command in a cut-off office would stop the healthy majority when the link returns.
- The table goes back as a message of its own, to the address in the ping. A ping would go to the new machine of that name.
- Tokens are suspended as after a restore. One survivor of three can never show that it has every revocation.

## What the tests found

A survivor can have the entry of a large push without its objects. I assumed that pushing the commit again would put it back. The push succeeded and stored nothing,
because a push keeps only commits that were not accepted before. A push that supplies a tip which repair could not fetch is now stored whole. If no clone has
that tip, the ref stays unusable: rolling a ref back would also have to roll back its files' chains, and that is not built.

The marker that protects a shared LFS store from another cluster's garbage collection would have stopped collection on the survivor's own directory for good.
A local store now accepts the markers of the clusters that it replaced. A bucket does not, since a trial recovery may share it with production.
