# Shortening the path of a grant

## Problem

The grant p99 in the worst office under `mixed` was 119 to 227 ms, against a target of 91. All runs here are
`causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --stages` on an idle 32-core machine. Unless stated, a row is **one run** with
temporary switches, so it shows a direction and no more. The runs with less pacing or fewer processors, except the 114 and the 121, were later periods on one cluster. Such a period
is slower by itself: without any switch, one had a p99 of 359 ms and 4.0 cores at the leader. [Where the time goes](where-the-time-goes.md) has the alternating runs of the result.

## The rules did cost time

| Alternating | `eb6fd39c` | `9cde598a` with the second socket and coalesced reads |
|---|---|---|
| p99 in c, ms | 207, 119, 132 | 227, 192, 172 (void: late emulator) |
| Stolen CPU time, % | 0.9, 4.7, 0.2 | 2.4, 3.1, 6.6 |
| p99 outside collections, ms | 134, 111, 104 | 121, 119, 146 |
| Allocation at c, MB/s | 306–309 | 344–348 |
| The apply in the slowest 1%, ms | 31, 3, 18 | 43, 38, 14 |

The allocation rose by 12%. The latencies overlap, so a regression of the tail is likely and not proven. In both, 36 to 99% of the slowest grants overlapped a mark phase.
The apply takes under a tenth of a core on average, but it is serial. The likely cause of its backlog is that 32 mark workers leave its thread a small share of 8 cores during a burst.

## Options

| Change | Result | Kept |
|---|---|---|
| Collect early while the load is below its average | p99 342 without, 123 with. The run without also stalled outside collections, so that overstates the gain. In the later runs with 32 processors, 15 to 23% of the slowest grants overlap a mark phase | Yes |
| Kernel time slices of 0.3 ms | Mean excess of a grant inside a collection: 26 ms without, 19 and 23 with. Before early collections, p99 257 without and 175 with, at 2.7 and 0.3% stolen. Cores at c were 4.0 without and 4.5 with, and 4.4 in other runs without | Yes, on weak evidence |
| 6 or 8 processors during a mark phase | Marks take twice as long. p99 233, 299 and 256. With early collections, 114 with 8, 121 with 12, and 684 with 10, when a burst began during one | No |
| 12 processors throughout | p99 412, at 8.5% stolen | No |
| No pacing timer | The three paced stages fall from 1.9 to 0.4 ms at the median, with no visible gain in the tail. The leader used 4.4 to 4.7 cores, against 4.0 | No |
| Pacing of 0.25 ms | The same median as with 1 ms, and 4.8 cores at the leader | No |
| Short transfers keep to 92% of the measured capacity | In the simulation, the messages' p99 delay beside transfers of 24 MiB falls from 3.75 to 1.25 ms, and a transfer takes 356 ms against 355. On emulated links no gain is visible | Yes |
| A socket for urgent datagrams, and coalesced reads | Coalescing saves [a quarter of a transfer's CPU time](gains-by-reversion.md#in-counts-bytes-and-cpu-time), and the socket [shows no gain by itself](gains-by-reversion.md#no-gain-shown). With other changes, the receive stage outside collections is 1.2–2.1 ms in the slowest 1%, against 1.9–2.3 | Yes |
| Objects reach the device in pieces of 512 KiB | [No gain by itself](gains-by-reversion.md#no-gain-shown) on a busy disk. With other changes, the sync there is 1.4–3.2 ms, against 2.3–3.8 | Yes |

The wrong guess was that pacing only costs time. It also saves CPU time, and a burst uses 7 of the 8 cores. Removing it deserves another run now that collections no longer hide 1.5 ms.
The number of mark workers cannot be set apart from that of the processors: it is fixed when a cycle starts, and `GOMAXPROCS` waits for the cycle's end.

## What remains

The slowest 1% lose 24 to 35 ms: 6 to 8 on the link, 3 to 6 in the apply, 5 to 7 for the log, and about 1 to 2.5 in most other stages.

- **The link.** One run with logging had queues of 15 to 56 ms between a and c in five of its seconds, and measured no capacity for its first 46 s. In one other second, c's limiter
  refused 557 first repeats, and 2 urgent segments took a second trip. Next: measure the capacity from a transfer that has ended before its feedback, and never refuse a first repeat of a small segment.
- **Hand-offs** were not reduced. The send, receive and wake stages are 1.0 to 1.1 ms together at the median.
- **The first burst** coincides with the bulk upload. Storing its 20,000 small files took 15 of c's 91 CPU seconds in a run of 20 s.

## What the two-process design would need

It was not built then; [an approximation](two-processes.md) followed. Collections are now 2 to 4 ms of the p99, so a small heap alone gains that much. The link and the device would still be shared. To reach 91 ms it also needs:

1. Cores or a kernel priority of its own for the lock process. That addresses the apply, commit, wake, receive, accept and reply stages, 9 to 16 ms of a slow grant.
2. One congestion state per link across both processes, with the two repairs above, for the link's 6 to 8 ms.
3. A device for the log that objects do not use, for its 5 to 7 ms.
4. Tree lookups for the chain rule in the lock process, or a call to the other on every grant. Their caches are the largest part of the heap.

## Failover

`failover`, as the second benchmark on one cluster, one run without and one with early collections and short slices: grant p99 over the 10 s from the kill 735 and 563 ms, longest gap
514 and 478 ms, all 300 views within 2.2 s, no wrong answer. The driver was 289 and 154 ms late at p99. The targets of 0.5 s and 2 s are missed, and nothing was changed for them.
The election and first commit take three trips of 140 ms. Submits with an unknown outcome were not counted.

## The driver's rate

The driver now starts a high rate from several goroutines, and decodes a grant without a global lock of the runtime. Against a minimal server it started all clients, but not on time:
at 32,000 arrivals a second it was 0.2 ms late at p50 and 77 ms at p99, and at 60,000, where that server was overloaded, 15 and 78 ms.
