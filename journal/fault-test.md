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
| A graceful stop took 65 s | 16 minutes on five machines | A collection that a peer had requested held a mutex. The job that trims the outbox waited for it, the stop waited for that job, and only a later step of the stop cancelled the collection | Closing the object service cancels requested collections and checks. During a prune of 2.5M files, the old build was still running after 10 s, at that mutex, and the new one ended in 0.2 s |

### One late refusal

Open. In the 16-minute run, a push reached the replica on SeaweedFS 5.7 s after it had reported being cut off, and had no answer at
the client's timeout of 2.5 s. The replica regained its majority 2.25 s after the push began. The retry was refused for lack of the lock, which was right.

The replica had lost power about a minute earlier, and a collection had been requested. Until that push, no operation there took over 0.45 s. In the next 2 s,
lock refusals took up to 1.2 s and one fetch began that took 6.8 s, while five other pushes were refused within 0.3 s. So the replica or its
machine was partly stalled, but it answered the probes. The history does not time the LFS upload apart from the push, so a slow
S3 server is possible too. Neither is shown. The next run should record the upload's end, and a goroutine profile when a refusal is late.

## Where the test was wrong

| Report | Cause | Change |
|---|---|---|
| A cut-off replica left a push unknown | The recorder sent it on a pooled connection to the replica's previous process | Each push opens a connection, as stock Git does. The rule is unchanged |
| 159 releases were not seen within 5 s | A power loss closes no connection. The watcher waited 15 s on a dead one, while the restarted process answered the probes | A stream that delivers nothing after a gap in the probes ends at that gap. The same 83,920 cases were checked again, on the watchers' next streams; the worst took 1.8 s. A review found that this also excused a stream that hangs forever after a pause. The probes now record restarts, by `process_start_time_seconds`, and only a restart ends a stream |
| 12 pushes at a cut-off replica took over 2 s | The power loss also stopped its S3 server, which was silent while it started, so the uploads before the pushes had nowhere to go | None to the check. The limit is documented, and later runs start the replica after its S3 server |
| Edits were missing from chains, and no replica had an audit | The short test had ended early, because a replica could not bind its port. That host's ephemeral ports began at 16384 and so included the reserved range | Ranges are reserved below 16384. Two of five runs had ended so, and then none of three |
| The 3-second limit on streams had almost no case on separate machines | A stream ends before a probe shows the loss of the majority | None to the check. With the four symmetric partitions added to a copy of the history as `fault` entries, it had 14 cases, and the rule that a minority decides nothing had 2,505 in place of 444. None was violated |

## Load

The machines' virtual network carried about 60 MB/s and used their cores, so the full `studio` read load was out of reach. The first runs used its
repository with a quarter of its write rates and a fortieth of its fetches, lock lists and watchers.

At that load a partition of 30 s always ended in a snapshot, and once so did 8 s of flapping. It took about 25 s. A wiped replica needed 1.5 to 3.5
minutes until its snapshot was installed, longer as the run went on.

The 16-minute run used half of the write rates. Its longest gap in grants was 32 s, and `crunch` counted 6,912 dropped clients. Its old disk was
skipped, because another voter did not confirm a majority at that moment.

## Earlier results

Commit `d120c45` ran for 10 minutes at a quarter of the write rates, followed by a restore, with no violation. The faults were 2 kills, a pause,
2 power losses of one replica and one of all, a symmetric, a one-way and a flapping partition, a restart while cut off, an empty, an old and a slow disk,
a clock jump and an added voter. It recorded 135,580 operations, 4,555 linearizable files and 180 provisional pushes, at 1,076 lock requests/s.
The slowest release took 1.6 s and the slowest refusal 0.05 s.

Seeds 1 to 200,000 of the simulation passed on code of that time: 54 days of virtual time, in 12 minutes on 64 cores.
