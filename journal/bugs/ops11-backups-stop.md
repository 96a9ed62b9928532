# Backups stopped for good, or hung

**Found by** model testers of backups and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After one lost LFS object, no repository was backed up | The first failure ended the run | If the replica still has a majority and a second attempt fails, the object is listed, the snapshot is written, and the exit code is 1. The same holds for Git tips. | `TestBackupListsALostLFSObjectAndHasEverythingElse` |
| From 780,000 refs and retired tips, every backup failed | One request named them all | Batches of 200,000 wants, with at most as many haves | `TestManyRootsAreRequestedWithinTheServersBodyLimit` |
| A backup through a paused replica kept its directory locked | No timeout | Every `causald` command that calls a server probes it, and ends after three unanswered probes of 10 s | `TestBackupThroughASilentReplicaEndsAndReleasesItsDirectory` |

A timeout on requests would not do, because a verification or a large pack can be silent for a long time.

**Cost.** The newest snapshot can be incomplete. Its backup said so, and its restore stops and lists what it lacks.

**A mistake on the way.** `backup.Create` first returned the losses only in its summary, with no error. The fault test calls it directly, and
would have counted an incomplete snapshot as a good one.

The test first stopped a real replica with `SIGSTOP`. In one of five runs the connection was reset before the probes ended the command, for a
reason that we did not find, so the test now uses a server that never answers.
