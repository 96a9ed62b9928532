# Checking the promises from outside

## Problem

Unit tests and the simulation share their author's assumptions, and a killed process loses no unsynced write. The promises needed a check
that knows only what clients send and get back, on machines that really lose power.

## Design

| Choice | Reason |
|---|---|
| One Porcupine search per file, and new contended files every 2 s | A search grows exponentially with the unknown outcomes of one file, so no file's history may grow with the run |
| Time limits apply only while status probes answer | The test must pass on two slow cores and still never excuse a wrong answer |
| A restored file is checked as a read that lasted as long as the backup | One search then proves that the backup has everything acknowledged before it, nothing sent after it, and no lock that was not live. A separate model of backups was not needed |
| The restore is recognised by the absence of a branch that is newer than every backup | An operator can restore on other machines without talking to the recorder |

## What it found

| Finding | Where | Cause | Fix |
|---|---|---|---|
| 53 acknowledged provisional pushes were lost, and the replica refused fetches whenever it was cut off again | 34 minutes on five machines | The replica was still receiving a snapshot, so it had replayed nothing, when its disk was replaced by an old copy with the current `provisional` directory. That directory named objects and did not hold them | A review had just found the same: [provisional-pushes.md](provisional-pushes.md). The short test had missed it, because it waits for recovery between faults |
| A push failed with an internal error | The short test on a loaded machine | The check for conflict markers read an LFS object through a peer, which collected it first | Any failure of such a read is `unavailable` |
| The mutant that acknowledges before a majority passed | `scripts/mutants.sh` | The script ran only the test of lost disks, which isolates the leader by chance | It runs the partitions too, and requires a wrong answer, not just a cluster that stops |
| The mutant that deletes release markers failed only `causald verify` | `scripts/mutants.sh`, after the state machine was rewritten | It still published the marker, and connected watchers rarely catch up from the state | One watcher stays offline until the end |

## Where the test was wrong

| Report | Cause | Change |
|---|---|---|
| A cut-off replica left a push unknown | The recorder sent it on a pooled connection to the replica's previous process | Each push opens a connection, as stock Git does. The rule is unchanged |
| 159 releases were not seen within 5 s | A power loss closes no connection. The watcher waited 15 s on a dead one, while the restarted process answered the probes | A stream that delivers nothing after a gap in the probes ends at that gap. The same 83,920 cases were checked again, on the watchers' next streams; the worst took 1.8 s. A review found that this also excused a stream that hangs forever after a pause. The probes now record restarts, by `process_start_time_seconds`, and only a restart ends a stream |
| 12 pushes at a cut-off replica took over 2 s | The power loss also stopped its S3 server, which was silent while it started, so the uploads before the pushes had nowhere to go | None to the check. The limit is documented, and later runs start the replica after its S3 server |

## Load

The machines' virtual network carried about 60 MB/s and used their cores, so the full `studio` read load was out of reach. The runs used its
repository with a quarter of its write rates and a fortieth of its fetches, lock lists and watchers.

At that load a partition of 30 s always ended in a snapshot, and once so did 8 s of flapping. It took about 25 s. A wiped replica needed 1.5 to 3.5
minutes until its snapshot was installed, longer as the run went on.
