# A restore took a renamed old snapshot for the newest

**Found by** a model tester of the operator's tools.

**Symptom.** `before-upgrade.state`, or a name from a wrong clock, won against every later backup.

**Cause.** The default was the last name in alphabetical order.

**Fix.** It is the highest epoch and sequence number, from the first frame of each file, in the epoch of the directory's owner. Without an owner, diverged snapshots need `--snapshot`.

**Rejected.** Ignoring names that are no time: that skips a renamed newest snapshot, and keeps the wrong clock's.

**Tests.** `TestRestoreTakesTheLatestStateWhateverItsName`.
