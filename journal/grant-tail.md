# What sets the slowest grants in `mixed`

> The figures here with large uploads on packet-level links include the delay of [an emulator that was late](link-emulation.md#the-emulator-was-late), which was over half of
> the grant p99. Comparisons between such runs need repeating before anything is built on them.

## Problem

Grant p99 was 0.65 to 10 s against a target of 91 ms, and the driver was itself 47 to 225 ms late. Unless stated, the runs below are
`causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --duration 20s --profile-dir DIRECTORY` on a 32-core virtual machine
that ran nothing else. Their drain timeout of 3 or 5 s was too short, so those with pushes are void and unchecked, except `failover`.

## The driver

| Change | Gain, on a busy machine |
|---|---|
| Versions of a wide tree share their content | Building trees: 0.38 to 0.11 cores. No collection in a run |
| Each distinct gzip segment is inflated once | Watchers: 1.6 to 0.7 cores. Lock lists: 0.21 to 0.06 |
| A resident heap, reused goroutines, a processor for each sleeping stream | Not measured by themselves |

Lateness p99 is now 3 to 10 ms in most runs with under 2% of stolen CPU time, and up to 55 ms in others. It still counts in every figure.

## Causes

An execution trace of a burst (`--trace 6s`), summed by goroutine state, showed that a slow lock ran for under 3 ms. It waited for the
consensus loop, which was runnable for 48 to 58% of the time and ran for 11 to 19%. Go's run queues have no priorities.

**Locks of several files travelled as bulk bytes.** With lock traffic alone and idle cores, p99 was still 175 and 177 ms. Commands under 64 KiB
were not compressed, so a lock of about 125 files passed the 24 KiB limit, and all small requests shared one rate. Behind LFS transfers such
locks took up to 15 s. With compression from 1 KiB and a rate per user, the same traffic gives 104 ms. Counting evaluations showed that
0.15% of grants now take two trips, so the guess that conflicts on hot files matter was wrong.

**More processors than cores.** Grant p99 in the worst office, with the stolen share:

| Processors on 8 cores | `e4670da`, ms | Check p99 there, ms | `b365a87`, ms |
|---|---|---|---|
| 8 | 856 (1.7%), 254 (0.4%) | 551, 216 | 168 (0.6%) |
| 16 | 255 (0.7%), 294 (1.0%) | 166, 181 | |
| 32 | 286 (14%), 218 (1.4%) | 176, 152 | 526 (8.1%) |

Those runs did not decide it. Alternating on `7a4ecef`, without `--profile-dir`, did:

| Processors | Grant p99 in a, b, c, ms | Stolen | Cores of c |
|---|---|---|---|
| 8 | 207, 253, 286; 153, 203, 219; 148, 183, 220 | 0.2, 0.1, 0.5% | 4.5, 4.0, 4.4 |
| 32, the default | 103, 109, 154; 122, 140, 173; 146, 172, 230 | 0.1, 0.2, 3.4% | 3.8, 4.3, 4.5 |

**The target of 76, 76 and 91 ms is missed.** The calmest seconds have 92 to 95 ms, and the median in c is already 90 ms. What delays the
other seconds, many of them outside the burst, was not traced on a quiet machine.

**Collections.** With none at all (`GOGC=off`, 32 processors, 0.2% stolen), p99 was 116, 126 and 330 ms in the three offices. Most seconds
were still above 110 ms, and one stall of 470 ms was not explained. So removing collections alone would not meet the target.

## A separate process for Git and LFS work

One run each, on `b365a87`:

| | Grant p99 in a, b, c, ms | Stolen |
|---|---|---|
| Locks, checks, lists and watchers alone | 85, 96, 104 | 0.4% |
| The same, while a second cluster on the same cores takes the pushes, fetches and bulk edit | 149, 398, 543 | 4.5% |
| Everything in one cluster | 120, 149, 168 and 438, 526, 526 | 0.6% and 8.1% |

The first row bounds the gain of any isolation, and misses the target too. Two processes at equal priority showed no gain in the burst,
where the 8 cores are nearly full. That run also doubled consensus and the driver, and had more stolen time, so it is weak evidence.
The second design was not built. A lower kernel priority for the second cluster was not tried.

## Smaller costs

| Change | Gain |
|---|---|
| The outage monitor's mutex is off the path of a request | Goroutines had waited 6 s per second for it in a burst |
| Feed records are encoded without reflection | 2,000 records: 1.4 MB and 3,014 allocations to 0.4 MB and 4; about half of the time |
| The cached lock list follows the feed's log | No scan of the lock index, which took 45 ms a list |
| A long backlog's pages are built during its read barrier | Not measured by itself |

`failover` on `b365a87`, one valid run: grant p99 786 ms over the 10 s from the kill, and all 300 views within 2.6 s. On `30d8a28`, on a
busy machine, they were 2.1 s and 9.9 s.

Replica c sends 112 MB/s: 43 for fetches, 42 for the advertisement before stock pushes, 22 for watches and 6 for the rest. Nothing was
removed. Stock Git asks for the first two, and [client-traffic.md](client-traffic.md) has the options for the third.
