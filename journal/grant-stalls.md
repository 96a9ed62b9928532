# Stalls on the path of a grant

## Problem

The grant p99 in office c was 106 to 116 ms against a target of 91, and a release reached its watchers in 1.0 to 1.2 s against 0.5. **Both targets are still missed.**
Runs are `causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --stages`, on a 32-core virtual machine that ran nothing else. None had a wrong answer.

Means over the slowest 1% had hidden that the tail is a few episodes. `--stages` now lists them. Of 79,000 grants, 800 decide the p99, and one stall of 250 ms in a burst delays that many.

| `45f7d8a0`, one run each | p99 in c, ms | Release visible, p99, ms | Largest episodes |
|---|---|---|---|
| Whole workload, twice | 124, 111 | 899, 1,090 | The apply and the wait for the log, in the third burst |
| Without uploads of 24 MiB | 128 | 1,094 | A collection in a burst: 769 grants |
| Without the bulk edit | 107 | **270** | The apply in a burst; the link |
| Without fetches and lists, with 18 watchers | 116 | 918 | The apply and the log, in the third burst |

So no single kind of traffic causes the grant's tail, and the release's p99 is only the release of 20,000 files.

## Changes

| Change | Gain by itself |
|---|---|
| Requests read usage without the mutex that the apply took for each file (`3dab7d0a`) | [In `BenchmarkLocks`](gains-by-reversion.md#in-counts-bytes-and-cpu-time), at most 2 ms of waiting in 30,000 pairs, and no CPU time. A trace on an overloaded machine had the apply waiting there for 121 ms in 3 s. In two later traces of 54 s, no mutex is among the ten largest waits of the log's workers |
| Log segments are prepared and deleted in the background (`9484d86d`) | [An append's p99.9](raft-log-storage.md#spare-files) falls from 7–15 to 4 ms |
| Short transfers stop overshooting the link (`0bd1d697`) | In the simulation, below. With the next change, the link stage of the slowest 1% was 1.1–3.2 ms in six runs, against 6.2–27 in three just before and 1.7–5.7 at `45f7d8a0` |
| Raft's streams keep their first repeats (`53accff2`) | [In the simulation](gains-by-reversion.md#in-simulated-time), no message is over 10 ms late beside 12 MB/s of other urgent traffic, against 0.76%. No gain beside one large message a second |
| Bulk commands are repeated on a fast, lossy link (`95bedb0c`) | [In the simulation](gains-by-reversion.md#in-simulated-time), 700 kB cross a link in 82 ms on average, against 97. With other changes, the reply to the large release took 592 to 694 ms in eight runs and 979 in one, against 647 to 811 in six valid ones without |
| The heap is populated in proportion to the allocation rate (`92392943`) | [1.1 to 2 GiB less resident memory](gains-by-reversion.md#in-counts-bytes-and-cpu-time) with 300 MiB of live heap. It is no gain in time |

The overshoot had three causes. The hold below the capacity needed a pause of all bulk traffic, which small objects prevent. Acks that a pause of a process had bunched
showed 150 to 176 MB/s on a link of 125. And a transfer that ended before its feedback left its rate to the next. In the simulation, with 24 MiB every 3 s and random pauses, as means of ten seeds:

| Each row adds to the one above | Messages over 10 ms late, % | Mean transfer, ms |
|---|---|---|
| Before, without small objects | 0.26 | 409 |
| The delivery rate is at most the send rate, and the hold lasts 5 minutes | 0.23 | 404 |
| Small objects join the traffic | 0.35 | 409 |
| A transfer is a run of intervals that use the rate | 0.31 | 413 |
| Feedback after its end reduces the rate | 0.09 | 407 |
| Above 50 MB/s it gains at most 8% per round trip; or 5%. The code has 6% | 0.08; 0.03 | 418; 440 |

## Result

Alternating, under one driver. The host was busy, so only the last pair compares the builds fairly.

| | `45f7d8a0` | `523b7dc9` |
|---|---|---|
| Stolen CPU time, % | 6.6, 24 (void), 0.3 | 0.1, 7.5, 0.2 |
| Grant p99 in c, ms | 262, 248, 116 | 110, 123, 105 |
| Release visible, p99, ms | 1,204, 1,774, 1,022 | 827, 967, 909 |
| Cores of c | 4.2, 4.5, 3.9 | 3.8, 4.0, 4.0 |

Three more runs with these changes, at 0.2 to 0.4% stolen, gave 110, 109 and 116 ms, and releases of 907, 854 and 1,294 ms. The quiet runs thus span 105 to 116 ms, against 111 to 124
before. **The ranges overlap, so a gain of the headline is not shown.**

`saturate --rtt none --lock-rate 12000` alternated with `eb6fd39c` under one driver: 18,800, 25,000 and 22,900 requests/s, against 24,900, 22,800 and 18,800. That shows no regression.

## What remains

The slowest 1% of the two quiet runs of `523b7dc9` lose these times, in ms:

| Driver | Accept, evaluate | Pace, send | Link | Receive | Append | Wait for the log | Sync | Commit | Apply | Wake, reply |
|---|---|---|---|---|---|---|---|---|---|---|
| 1.6–2.8 | 1.5–1.8 | 1.4–2.6 | 1.1–1.3 | 1.7–1.8 | 0.6–0.7 | 3.6–5.2 | 1.9–4.1 | 1.6–1.8 | 4.9–5.9 | 2.2–2.9 |

The largest episodes are in bursts, where 6 to 7 of the 8 cores are busy, and merges, flushes or the bulk edit come on top. Grants outside collections have a p99 of 103 to 108 ms.
In the traces, the log's workers hardly ever wait over 4 ms for a Go processor. Their long spans are syncs, and running time, which includes the waits for a core.

The large release has its reply after 0.6 s, and reaches the watchers 0.3 s later. Its two bulk transfers and the final command take 0.23 s on the links. In one process on a busy machine, the
evaluation took 0.1 s, the pacing of its 700 kB 0.06 s and the preparation 0.05 s. Reaching 0.5 s needs a release command that does not repeat each record and the reply.

One CPU profile of `BenchmarkLocks/lock_and_release_10000_files`, 30 iterations on an overloaded machine, showed no local fix. A release of 10,000 files took 55 ms of CPU time in its request:
15 to end the locks, 10 to find them, 6 to build the command, 5 to write the reply, and the rest in smaller parts. Preparing a stage took 20 ms, as the mean of locks and releases.
At twice the files, a request without any CPU time would save about 0.11 s of an excess of 0.33 to 0.47 s. Nothing was changed.

## What failed, or was not built

| Option | Result |
|---|---|
| The feed publishes a large change at once, in batches of 4,000 | 328, 334 and 433 ms from the reply, against 300 to 353. Dropped. With 18 watchers it is 182 ms, so the fan-out or the driver is the limit, not the pauses |
| 16 processors instead of 32 | p99 143 ms in one run |
| A higher kernel priority for the log's threads | Not built. It needs `RLIMIT_NICE`, which the test machine refuses to raise. It is the next thing to try, with `LimitNICE` in the unit |
| Two processes | [Built in the benchmark](two-processes.md), as an approximation. Collections are 1 to 2 ms of the p99, so that design gains only with cores or a priority of its own |

The wrong guess was that the earlier hold on short transfers worked under `mixed`. Its simulation had no small objects.
