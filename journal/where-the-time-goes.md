# Where the main job's time goes

`a2643b29` alternated with `eb6fd39c`, which had the corrected emulator and the stage probe. Each used its own driver, because the rules change the expected answers. The command is
`causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --stages`, on an idle virtual machine with 32 AMD EPYC cores, 60 GiB of whose memory had been written once before.
All six runs were valid, with no wrong answer. The old runs had more time stolen in two of the three pairs. [The changes](grant-path.md) have their own entry.

| ms, unless stated | Limit | `eb6fd39c` | `a2643b29` |
|---|---|---|---|
| Stolen CPU time, % | | 4.4, 1.9, 2.7 | 0.4, 3.7, 0.8 |
| **Grant p99 in c** | 81 | **164, 168, 128** | **106, 116, 112** |
| Grant p50; p90 in c | 81 | 88; 95–98 | 87–88; 92–98 |
| Grant p99 in a | 66 | 91, 103, 99 | 84, 91, 84 |
| Grant p99 in b | 66 | 100, 103, 101 | 90, 97, 88 |
| Grants in c that overlap a collection, % | | 3.9, 4.2, 4.0 | 1.8, 1.8, 1.9 |
| p99 of the others | 81 | 111, 115, 108 | 104, 114, 108 |
| Push p99 in c | 81 | 115, 120, 122 | 104, 115, 112 |
| Submit p99 in c | 147 | 491, 497, 487 | 406, 435, 426 |
| Upload and push 24 MiB, all offices, p50 | | 721, 668, 684 | 678, 727, 696 |
| The same, p99 | | 1,172, 1,094, 997 | 967, 1,163, 1,200 |
| Release at the watchers, p99 | 33 to 122 | 1,065, 1,192, 1,298 | 1,042, 1,196, 983 |
| The same from the release's reply | | 386, 517, 494 | 351, 345, 309 |
| Cores of c | | 3.8, 3.9, 4.1 | 4.0, 4.3, 4.2 |
| Allocation at c, MB/s | | 302–313 | 300–302 |
| Anonymous memory of c, GiB | | 6.1–6.5 | 6.8–6.9 |

## What a grant in c spends its time on

Means in ms around each percentile, as the range of three runs. The trip itself is 81.2.

| Stage | Typical | At 90% | Slowest 1% | Slowest 1% at `eb6fd39c` |
|---|---|---|---|---|
| In the driver | 0.3–0.4 | 0.8–1.1 | 1.0–2.5 | 0.7–1.4 |
| Until the handler starts | 0.2–0.3 | 0.5–0.6 | 0.6–1.0 | 0.7–4.0 |
| Evaluation | 0.2–0.3 | 0.5 | 0.8–1.4 | 0.5–4.6 |
| A second trip | 0 | 0 | 0 | 0–3.0 |
| Pacing at the follower | 0.5 | 0.6–0.7 | 0.8–1.1 | 1.5–6.6 |
| Sending, both ways | 0.2 | 0.3–0.4 | 0.4–1.0 | 0.8–2.1 |
| Queues and losses on the link | 0.5–0.7 | 1.6–3.0 | 5.9–7.9 | 3.6–11.5 |
| Receiving, both ways | 0.5–0.6 | 1.1–1.4 | 2.0–2.6 | 7.9–22.4 |
| The leader's paced append | 0.7 | 0.7 | 0.6–0.8 | 0.7–1.4 |
| Waiting for the previous sync | 0.3–0.5 | 1.0–1.8 | 3.2–4.1 | 5.6–11.2 |
| The log's sync | 0.6–0.7 | 1.0–1.8 | 1.5–3.3 | 1.9–8.3 |
| The leader's durable index | 0.6–0.7 | 0.7–0.9 | 1.4–2.3 | 2.4–7.0 |
| The apply, with its queue | 0.3–0.4 | 1.0–1.7 | 3.1–6.4 | 10.8–20.7 |
| Waking the handler | 0.3 | 0.6–1.0 | 1.1–2.1 | 2.1–6.8 |
| The reply | 0.3–0.4 | 0.6–0.8 | 0.8–1.6 | 0.5–1.5 |
| Share that overlaps a collection, % | 1 | 3–4 | 15–20 | 63–92 |

Nearly all of the gain is in collections. It costs 0.2 cores and about 0.6 GiB. The largest stage of a slow grant is now the link.

## The earlier measurement of `eb6fd39c`

The server is `eb6fd39c`, with a timestamp at each stage of every grant (a probe that is not in the product). The command is
`causal-bench mixed --scale studio --packet-links bbr --loss 0.1`: 2.5M files, 12,000 branches, 1,800 watchers, 60 s, on the
[corrected emulator](link-emulation.md#the-emulator-was-late). The machine has 32 AMD EPYC cores and one disk, and ran nothing else. Each replica has 8 cores, and a leads.
Cells are three runs in order, or their range. Stolen CPU time was 0.5, 0.7 and 0.4%. All runs were valid, with no wrong answer.

### Each phase against its limit

Office c, which is the farthest and has half of the clients. A write needs a majority, so its limit is one trip to the nearest peer, 81 ms. The limit
leaves out one sync (0.4 ms) and the computing (0.2 ms). Times are in ms, from the scheduled send.

| Phase | Limit | Half done | 90% | 99% | Last | Long tail: 90% to the last |
|---|---|---|---|---|---|---|
| **Lock, granted** (79,400 a run) | 81 | 87 | 93–95 | **132, 139, 122** | 239–250 | 146–157 |
| Lock, refused | 81 | 86 | 91–92 | 124, 139, 121 | 196–287 | 105–195 |
| Catch up by a carry | 81 | 88 | 92–94 | 120–123 | 155–198 | 62–106 |
| Catch up by a merge | 81 | 90–91 | 96–97 | 121–136 | 160–198 | 64–102 |
| Push to a branch | 81 | 88 | 92–93 | 116–125 | 153–204 | 60–112 |
| Submit to the trunk | 81; through the leader, 147 | 288–291 | 327–328 | 435–469 | 526–614 | 198–286 |
| Upload and push 24 MiB | 2 trips and 201 at 1 Gbit/s: 363 | 723–754 | 885–901 | 913–1,038 | 913–1,038 | 24–149 |
| Release | 81 | 87 | 92–93 | 120–137 | 165–205 | 73–112 |
| The release reaches a watcher, all offices | 33 to 122, by the pair of offices | 153–156 | 222–227 | 1,090–1,249 | 1,266–1,552 | 1,039–1,328 |
| **The whole job** | 4 trips, 324; with a refusal and a catch-up, 486 | 702–707 | 1,303–1,339 | 3,310–4,088 | 6,717–7,143 | 5,414–5,840 |

The four trips are the lock, the upload, the push and the release. The whole job also has the waits for other holders, which no hardware removes, and
which were not timed apart. Grants in the other offices, whose limit is 66:

| Office | Half | 90% | 99% | Last |
|---|---|---|---|---|
| a | 70–71 | 75–76 | 98, 93, 88 | 155–199 |
| b | 72 | 77 | 108, 102, 99 | 155–203 |

### What a grant in c spends its time on

Means in ms over the grants around each percentile (45 to 55%, 88 to 92%, 98.5 to 99.5%), as the range of the three runs.

| Kind | Stage | Typical | At 90% | Slowest 1% |
|---|---|---|---|---|
| Sending | The trip itself | 81 | 81 | 81 |
| | Queueing on the link, and the emulator's error | 0.5–0.6 | 1.4–2.4 | 0.7–8.6 |
| | The transport at both ends, with repeats after a loss | 1.0–1.1 | 2.0–2.2 | 8.0–11.6 |
| Computing | Authentication and the chain rule | 0.2 | 0.2–0.3 | 0.4–0.7 |
| | The leader's append | 0.6–0.7 | 0.7 | 0.7–2.0 |
| | The apply, with its queue | 0.2 | 0.5–0.7 | 5.0–17.5 |
| Disk | The log's sync | 0.6–0.7 | 1.1–1.4 | 2.5–5.5 |
| | Waiting for the previous sync | 0.4 | 1.0–1.2 | 4.1–7.4 |
| Waiting | For the pacing timer | 0.5 | 0.6 | 0.8–2.0 |
| | For the leader's durable index and the consensus loop | 0.7 | 1.5–1.7 | 3.8–9.0 |
| | For the handler to be scheduled again | 0.3 | 0.5–0.7 | 3.9–7.9 |
| | In the driver, the accept and the reply | 0.8 | 1.6–1.8 | 2.2–3.4 |
| | A second trip, or objects from a peer | 0.0 | 0.0 | 0.0 |

Up to the 90%, a grant spends 91 to 95% of its time sending, 1% computing, 1 to 3% on disk and 3 to 5% waiting. The replicas a, b and c used
3.1–3.5, 2.7–3.1 and 3.7–4.1 of their 8 cores. Replica c synced its log 700 times a second, at a median of 0.4 to 0.5 ms, so its writer was busy for about a third of the time.

### Why the last were last

- **No machine is slower, and there was no fault.** Office c is last because its trip is 15 ms longer, and it has twice the clients.
- **Collections.** 3 to 5% of c's grants overlapped a mark phase on their path. Without those, p99 is 106, 105 and 108 ms: collections are 14 to 34 ms of the tail.
- **Hand-offs between goroutines.** The slowest 1% lose their time in the transport, the apply, the commit and the wake-up, and none of it in evaluation.
  These stages compute for microseconds, so they are waiting for a processor.
- **The log's sync** has a p99 of 3.7 to 4.0 ms and stalls of 52 to 109 ms. All three replicas write LFS objects to the same disk here.
- Of the 14 to 19% of grants above the target of 91 ms, the largest single stage was the link's queue or the transport in 5.9 to 7.9 points, the log in 3.1 to 3.8, and the commit in 2.6 to 3.6.

### What follows

The median grant is within 1.08 times its limit, and p99 within 1.5 to 1.7. The machines are half idle, so the grant needs fewer hand-offs and no
collections on its path, and not less work. Two phases are further from their limits than the grant is, and mostly wait:

| Phase | Against its limit | Not yet measured |
|---|---|---|
| Submit | 3.6 times at the median | How it divides into the forward to the leader, the wait for the branch's batch in flight, and that batch's own trip |
| A release at the watchers | About 10 times at p99 | Whether the tail is only the release of 20,000 files |
