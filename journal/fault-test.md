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
| The wait queue is checked by bounds, not by a search | A long poll acknowledges a join only after 4 s, so most joins are concurrent and a search would accept nearly any order. Dedicated waiters join one after another's reply, and the rule compares an entry that is certainly live with a user who certainly came later |
| Probes record each replica's `Date` header | Entries lapse by the replicas' clocks, and the recorder does not know of a clock jump on another machine |
| A late write at a cut-off replica triggers a goroutine profile | One late refusal had left no evidence. The first run with profiles showed the cause of the next |
| The restore is recognised by the absence of a branch that is newer than every backup | An operator can restore on other machines without talking to the recorder |

## What it found

| Finding | Where | Cause | Fix |
|---|---|---|---|
| 53 acknowledged provisional pushes were lost, and the replica refused fetches whenever it was cut off again | 34 minutes on five machines | The replica was still receiving a snapshot, so it had replayed nothing, when its disk was replaced by an old copy with the current `provisional` directory. That directory named objects and did not hold them | A review had just found the same: [provisional-pushes.md](provisional-pushes.md). The short test had missed it, because it waits for recovery between faults |
| A push failed with an internal error | The short test on a loaded machine | The check for conflict markers read an LFS object through a peer, which collected it first | Any failure of such a read is `unavailable` |
| The mutant that acknowledges before a majority passed | `scripts/mutants.sh` | The script ran only the test of lost disks, which isolates the leader by chance | It runs the partitions too, and requires a wrong answer, not just a cluster that stops |
| The mutant that deletes release markers failed only `causald verify` | `scripts/mutants.sh`, after the state machine was rewritten | It still published the marker, and connected watchers rarely catch up from the state | One watcher stays offline until the end |
| A graceful stop took 65 s | 16 minutes on five machines | A collection that a peer had requested held a mutex. The job that trims the outbox waited for it, the stop waited for that job, and only a later step of the stop cancelled the collection | Closing the object service cancels requested collections and checks. During a prune of 2.5M files, the old build was still running after 10 s, at that mutex, and the new one ended in 0.2 s |
| A user got a file whose turn another waiter had already been given: 11 of 166 cases, with no fault | The first run of the queue's check, with the offices' round trips | A grant read the queue but left it out of its read set, so a replica that had not yet applied the join granted the lock | The queue is in every grant's read set |
| A waiter lost the first position after a failover | 15 minutes at the full write rates | The client gave up on a poll at a stalled replica and renewed its entry at another. The first replica then noticed that the client had gone, and removed the renewed entry | A closed poll only shortens the lease that it wrote itself |
| A poll that had joined was reported as `unavailable`, which means that nothing changed | The same run | The Go client treated a poll as a read | It is a write, so its outcome is unknown |
| A submit landed twice | 18 minutes at the full write rates, and again in the 15-minute run | A stalled replica held the request while the client repeated it elsewhere. That replica then lost its majority and took the request provisionally, and the replay did not look for the repetition | A provisional submit lands once, in either order |
| A follower reported a majority for 30 to 110 s while every write to it hung | The 18-minute run: 1,282 locks of unknown outcome | It was waiting for a snapshot, which any outage over about 10 s needed. No rule covered the status | A follower that is far behind refuses, and voters keep the log for it. The status has a rule now. Outages of 20 to 30 s then needed no snapshot |
| Writes at a cut-off replica had no answer within 2 s | One push in the 16-minute run, one submit in the 18-minute run, 20 pushes and submits in the 15-minute run, and one lock on two cores under the race detector | Each waited for other work before it learned that there was no majority | [waits-when-cut-off.md](waits-when-cut-off.md) |

The first late push left no evidence but the timing of the requests around it, and a slow S3 server was the wrong guess. Repeating its faults, a power loss
and a partition a minute later, did not provoke it. Partitions a second or two apart did, because the replica is then cut off with a backlog.

### A slow disk

A follower whose disk is limited to 100 operations a second falls behind, and then reports being cut off. The rule gives every write 2 s, its upload included,
and the profiles show those writes in `fsync` or behind one. The rule is wider than P5 there, but narrowing it would also excuse a slow upload
on a healthy disk. So it stays, and such a run fails.

### Seed 307,757

On `4cc2af9`, after a power loss of all three voters, b restarted from an old copy of its disk. No voter remembered a later state, so it voted and served.
0.3 s after that check a peer remembered 53 writes where the disk had 51, and b erased its log. The scenario had counted b as recovered, and destroyed
c's disk 0.1 s later. With two logs lost the cluster stopped, as it must, and no answer was wrong.

A trace of the deliveries showed where the 53 came from: c's previous process had sent it before the power loss, and the simulated network delivered it to b's
next process, which TCP cannot do. Both peers had forgotten it. Resuming from a copy is safe in that case, because the replica takes a higher term and votes
only for the most complete log. The seed was not run again with a changed scenario.

## Where the test was wrong

| Report | Cause | Change |
|---|---|---|
| A cut-off replica left a push unknown | The recorder sent it on a pooled connection to the replica's previous process | Each push opens a connection, as stock Git does. The rule is unchanged |
| 159 releases were not seen within 5 s | A power loss closes no connection. The watcher waited 15 s on a dead one, while the restarted process answered the probes | A stream that delivers nothing after a gap in the probes ends at that gap. The same 83,920 cases were checked again, on the watchers' next streams; the worst took 1.8 s. A review found that this also excused a stream that hangs forever after a pause. The probes now record restarts, by `process_start_time_seconds`, and only a restart ends a stream |
| 12 pushes at a cut-off replica took over 2 s | The power loss also stopped its S3 server, which was silent while it started, so the uploads before the pushes had nowhere to go | None to the check. The limit is documented, and later runs start the replica after its S3 server |
| Edits were missing from chains, and no replica had an audit | The short test had ended early, because a replica could not bind its port. That host's ephemeral ports began at 16384 and so included the reserved range | Ranges are reserved below 16384. Two of five runs had ended so, and then none of three |
| The short test ended early with `directory not empty` | A killed replica's `git` process was still writing while the test removed its disk | The test waits for those processes first. No limit, seed or fault changed |
| The 3-second limit on streams had almost no case on separate machines | A stream ends before a probe shows the loss of the majority | None to the check. With the four symmetric partitions added to a copy of the history as `fault` entries, it had 14 cases, and the rule that a minority decides nothing had 2,505 in place of 444. None was violated |

## Load

The machines' virtual network carried about 60 MB/s and used their cores, so the full `studio` read load was out of reach. The first runs used its
repository with a quarter of its write rates and a fortieth of its fetches, lock lists and watchers.

At that load a partition of 30 s always ended in a snapshot, and once so did 8 s of flapping. It took about 25 s. A wiped replica needed 1.5 to 3.5
minutes until its snapshot was installed, longer as the run went on.

Later runs showed that the nodes carry the full write rates with a tenth of the reads, at about 80% of their CPU. The recorder's live heap then
grows by 0.5 GB a minute, nearly all of it the record of `crunch`, so a 32 GB machine needs `GOMEMLIMIT` for 25 minutes.

At the full rates the first snapshot of an empty replica took 3 and 5 minutes. The log grows past what the voters keep
in about 100 s, so another snapshot followed. The added voter was still a learner after 230 s, and the wiped one caught up 51 s after the load had ended.

The 16-minute run used half of the write rates. Its longest gap in grants was 32 s, and `crunch` counted 6,912 dropped clients. Its old disk was
skipped, because another voter did not confirm a majority at that moment.

## Earlier results

Commit `d120c45` ran for 10 minutes at a quarter of the write rates, followed by a restore, with no violation. The faults were 2 kills, a pause,
2 power losses of one replica and one of all, a symmetric, a one-way and a flapping partition, a restart while cut off, an empty, an old and a slow disk,
a clock jump and an added voter. It recorded 135,580 operations, 4,555 linearizable files and 180 provisional pushes, at 1,076 lock requests/s.
The slowest release took 1.6 s and the slowest refusal 0.05 s.

| Commit | Load | Minutes | Operations | Result |
|---|---|---|---|---|
| `5de73a1` | A quarter of the write rates | 30 | 335,032 | No violation. Slowest release 1.4 s, slowest refusal 1.3 s |
| `97bf34b` | Half of them, and a restore | 16 | 192,861 | One late refusal in 2,294 |
| `dee9d21` | The full write rates; power losses and partitions of the replica on S3 | 18 | 141,654 | One submit landed twice, and one late refusal in 408. `crunch` dropped 181,950 clients |
| `6648154` | The full write rates, and a restore | 15 | 188,760 | One submit landed twice, 20 late refusals in 697, and 19 violations of the queue's rules. `crunch` dropped 219,650 clients |
| `6648154` | Five voters, twice the `small` rates | 15 | | No violation in 7,502 files |
| `cd2800e` | The full write rates | 10 | 138,038 | 10 late answers in 1,680: nine on a disk limited to 100 IOPS, and a submit that waited for a backlog of packs. `crunch` dropped 4,413 clients |

Seeds 200,001 to 280,000 of the simulation passed on `97bf34b`. Seeds 1 to 200,000 of the simulation passed on code of that time: 54 days of virtual time, in 12 minutes on 64 cores.

## With withdrawn locks and the log's end marker

Commit ad14a71 ran `causal-faults run --duration 960s --rate-factor 4 --read-factor 0.3 --seed 31` on four virtual machines, with the
office links and 0.1% loss. The 20 faults fell in the first nine minutes: three power losses of one replica and one of all, three lost
disks, seven pauses, and four one-way and two symmetric partitions. No rule was violated, and `crunch` had no wrong answer.
9,250 files were linearizable, the slowest release took 1.1 s, and the longest gap in grants was 6.9 s.

Commit fefd126 ran `--duration 950s --rate-factor 2 --read-factor 0.3 --seed 902` in the same setup. Its 28 faults were spread over 15 minutes: four power losses of all replicas
and three of one, four lost disks, six pauses, and eight one-way and three symmetric partitions. No rule was violated, and `crunch` had no wrong answer at 1,173 lock requests/s.
8,922 files were linearizable, the slowest of 130,320 releases took 1.0 s, and the longest gap in grants was 6.7 s. All six mutants were caught on that commit, and
4,000 unseen seeds of the simulation passed on de6ed95.

After the rebuild of the write path, commit b8a72b6 ran `--duration 340s --rate-factor 3 --seed 903` with 10 faults. No rule was violated in 3,220 files,
and the slowest release took 0.23 s.

Commit 847c2cd ran `--duration 400s --rate-factor 4 --seed 1207` with 10 faults and no violation. The slowest of 1,453 refusals at a cut-off replica took 0.61 s.
Commit 1e3c661 had the same faults with seed 1208, and no violation.
One such run of 400 s had two power losses of one replica and two of all, a lost disk, a pause, and two symmetric and two one-way partitions. 3,801 files were linearizable, and the slowest of 59,220 releases took 0.29 s.

## At studio scale, and with five voters

No run gave a wrong answer or lost an acknowledged write. The 26-minute run of three voters missed a time limit, so its exit status was 1: seven
of 2,503 writes at a cut-off replica had no answer after 2.5 s, where 2 s are allowed. All seven were storing an upload or a provisional
submit on a disk that was limited to 100 operations a second. With that [fixed](waits-when-cut-off.md#a-slow-disk), a 130-second run with
such a disk at a replica that was partitioned and then lagged had 1,768 such writes, and the slowest took 1.4 s.

The two runs in the table lasted 26 minutes on commit `4cc2af9`, with a virtual machine of AMD EPYC cores for each replica and for the clients, in three offices
66, 81 and 140 ms apart. The `studio` run has all of the studio's writes and a tenth of its reads, because the virtual network is slow.

| | Three voters, one on SeaweedFS, and a read replica | Five voters, up to two in an office |
|---|---|---|
| Cores per machine | 8 | 4 |
| Load | `--scale studio --read-factor 0.1` | `--scale small --rate-factor 2` |
| `crunch`: lock requests/s; wrong answers | 4,469; 0 | 1,181; 0 |
| `crunch`: longest gap in grants; clients that could not start | 12 s; 9,825 | 11 s; 834 |
| Kills; graceful stops; pauses | 4; 2; 2 | 3; 2; 2 |
| Power losses of a minority; of all | 2; 1 | 4; 1 |
| Partitions: symmetric; one-way; between two offices; flapping | 6; 1; 1; 1 | 9; 1; 1; 1 |
| Restarts while cut off | 1 | 1 |
| Disks: empty; old; slow | 1; 1; 1 | 3; 2; 2 |
| Clock jumps of 2 and 24 hours, and back | 2 | 2 |
| Members added; removed | 1; 1, before it had caught up | None |
| Completed garbage collections; backups | 11; 5 | 134; none |
| Recorded operations | 439,904 | 382,270 |
| P1 to P3: files with a linearizable history | 12,867 | 13,085 |
| P4: releases seen by a watcher; the slowest | 138,248; 1.2 s | 163,326; 1.7 s |
| P4: streams at an isolated replica; the slowest to end | 15; 1.4 s | 21; 1.3 s |
| P5: writes at a cut-off replica; those over 2 s | 2,503; 7 | 4,355; 0 |
| P5: provisional pushes, all kept | 442 | 603 |
| Answers to a user behind another waiter, all in order | 6,516 | 6,388 |
| Restore of a backup taken under the load | Passed every check | Not run |

Many faults of the five-voter run hit two voters at once.

Commit `9a8a775`, which changes only the retry of a forwarded submit, ran the `studio` load for another 10 minutes with no violation in
142,068 operations. The faults were three kills of the leader, a pause, a power loss, and a symmetric, a one-link and four one-way partitions.
The slowest release took 1.0 s, and the slowest of 1,491 writes at a cut-off replica 0.15 s.

## The mutants, again

At f724346e, `scripts/mutants.sh` caught all six mutants, at a load of 60 to 160. That was before the changes of [the grant's stalls](grant-stalls.md).
