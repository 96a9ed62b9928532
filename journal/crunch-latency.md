# From the baseline to one trip + 10 ms

## Problem

At the [baseline](baseline.md), `crunch --scale studio` overloaded the cluster. Once the [one-trip paths](one-trip.md), the
[feed](feed-fan-out.md), the [list caches](long-lists.md) and the [tree overlays](git-object-store.md) were in, it kept up, but grant
p99 in the worst office was 104 to 150 ms against a target of 91. The median was only 5 ms above the trip, so the problem was the tail.

## How the tail was found

Profiles did not show it. A temporary build logged, with wall-clock times in all processes, each garbage collection, each late timer,
and each log write, apply or turn of the event loop over 4 ms. Laid beside the slow proposals, they gave five causes:

| Cause | Size |
|---|---|
| Applies that had to assist the garbage collector, every 1.7 s | 5 to 15 ms |
| Log compaction, which walked all entries on the event loop | 13 ms, at all replicas at once |
| Log syncs behind other writes to the one shared disk | 10 to 90 ms |
| Grants that took two trips | 66 ms more, for up to 1% |
| The driver's own collections | 40 to 200 ms |

Every stage of the pipeline is serial, so a stall delays all requests in flight. What counts is the share of *time* that is stalled.

## Changes

Gains are from 10 s profiles or stage timers of the leader under `crunch`, one run before and one after, while other jobs used the
machine. Several changes share a pair of runs, and each row counts only the code that it changed. The last table has alternating runs.

| Change | Gain by itself |
|---|---|
| A grant that expects a release in flight (`35950b7`). A refusal needs a barrier, and the lock is often free after it, which cost a second trip | With a cache of decoded files: p99 in offices a and b from 107 to 101-107 ms, and no gain in the worst office (138, 122, 124 against 123, 116, 150). Two-trip grants of this kind are now 2 in 26,000 |
| [An overlay in place of Pebble in Apply](state-overlay.md) | Apply from 3.2 to 0.85 s of CPU; one run's p99 from 1.3 to 0.4 ms |
| A filter for request ids | Point reads in Pebble from 50,700 to 28,600 |
| Refs in shared runs, in place of comparing 12,000 refs per listing | Listings from 2.5 to 0.9 s |
| Huge pages for the heap, switched by a variable in one build | Apply from 4.35 to 2.82 s, a lock check from 2.7 to 2.05 s, the replica from 4.5 to 4.1 cores |
| Cumulative sizes for log compaction | The event loop's longest turn from 13 to 2 ms |
| No append that only repeats the commit index | Peer writes from 2.7 to 2.4 s; within the noise |
| Cached commits count as present | Pack searches, 1.0 s, left the profile |
| A heap that may grow to the memory limit | With less allocation (275 to 195 MB/s): 2 collections in 10 s in place of 5. It costs 130 MiB |
| The commit graph is loaded at the start | Removes 0.7 s of loading from the first request that needs ancestry; not measured alone |
| The driver collects before a run, syncs its cache's copy, and gives the links two cores | Its lateness at p99.9 from 100-190 to 13 ms. This is no gain of the server |

Alternating runs of 20 s on an otherwise idle machine, with the same driver. The earlier build's first run failed to start.

| Grant p99 | Office a | Office b | Office c | Cores of the leader |
|---|---|---|---|---|
| `f2d6d66`, before all but the first row | 132.6, 94.0 | 119.3, 91.4 | 129.5, 104.4 | 3.6 |
| `e719240` | 80.1, 76.5, 75.8 | 80.4, 77.3, 76.0 | 96.3, 92.2, 90.9 | 2.6 |

## Wrong guesses

- **"Without garbage collection the tail goes."** With the collector off, the median rose by 3 ms and p99 stayed above 96. In a virtual
  machine, touching fresh memory costs more than collecting.
- **"A barrier is cheaper than a pull for an unknown base revision."** It is, but the first form skipped the local outbox. So a lock right
  after the same user's push took two trips: 1% of the grants, which put p99 at exactly 136 ms. That was blamed on the driver, whose clients
  use a commit from another office sooner than they could fetch it, and the driver was changed. Nothing improved. The server was fixed, and
  the driver's change was reverted. Those clients are 0.1% of the grants.
- **A memory limit for the driver** in place of a percentage made it collect without pause at `10x`, once its backlog outgrew the limit.
- **Pacing the log's writes** would save the most CPU: the leader makes 2,000 syncs a second, and consensus takes a quarter of its time.
  It was not built, because it adds its interval to every grant and cores were not the limit.

## Slow paths

| Path | Finding | Change and gain |
|---|---|---|
| A 100,000-file push | Its evaluation took 10 s and outlasted the recent overlays, so every replica read 100,000 versions from Pebble inside Apply | The proposer compares them again just before it proposes, and Apply decodes on all cores. The gap in grants went from 1,126 and 1,304 to 483 ms |
| A follower that keeps freezing | The leader handed over *to it*. A paused process's clock skips time, so its round trips looked short | A replica that has just paused is a bad candidate. The simulation has the case |
| The first locks after a start | They waited while every tree of `main` was searched for `.gitattributes`: p99 553 to 758 ms at 2.5M files and 34 to 65 ms at 250,000 | The push that changes attributes stores their list. On three replicas at 12,000 requests a second, p99 in the first 3 s went from 1,155 (one run) to 36, 49 and 70 ms |
| Clones and repacks | `git` competed with requests for cores | It runs at a low priority; not measured alone |

A very large push still pauses all commands while it crosses the log and is applied. Splitting it would need a staged, multi-entry commit.

## What is left

The driver's lateness is 3 to 4 ms of the p99, and the two syncs and the emulated links about 2 ms. The profile is flat: system calls
take a quarter, and no function of the project takes a tenth. Inflating wide trees is the largest source of garbage.

## Against the baseline

Alternating runs of 30 s on an otherwise idle machine, each commit with its own driver. There the baseline keeps up, unlike on the busy
machine of its first run. It has no leader placement, so the worst office varies.

| | Grant p99 in the worst office | Grant p50 there | Cores of replica a |
|---|---|---|---|
| `fb66d16` | 379, 340, 359 ms | 243, 229, 226 ms | 4.9 to 5.0 |
| `bd73de0` | 96.8, 95.5, 92.4 ms | 85.8, 85.8, 84.7 ms | 3.0 |

Without link delay, from `f2d6d66` to `1e732c2`: p99 at 4,000 requests/s went from 20.4, 14.4, 9.5 to 5.5, 5.3, 5.4 ms, and the highest rate with
p99 under 50 ms from 7,790, 7,792, 6,765 to 16,592, 18,674, 16,588 a second.

The first load of `10x` failed after 35 minutes: at the lowest priority on crowded cores, the replicas held 34 elections. On idle cores it takes 12.

## Batching that grows with the load

Above 8,000 commands a second, every replica now spaces its commands and barrier rounds, by up to 1 ms at 16,000. In the simulation at 24,000
commands a second the leader writes to a follower 1,165 times a second, against 5,405 at a quarter of that load. The guess was half as much
throughput again, since peer I/O, the event loop and the log were 47% of the leader's CPU. It was wrong. Three alternating runs of `saturate` gave
29,200, 29,200 and 24,900 requests a second against 26,800, 13,700 and 29,100 for `5ce105f`, with the leader at 5.5 cores where it had used 6.2 at the
same rate. That comparison includes all other changes since then, some of which added work. The profile that remains is flat.
