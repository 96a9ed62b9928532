# The workload `mixed`

> The figures here with large uploads on packet-level links include the delay of [an emulator that was late](link-emulation.md#the-emulator-was-late), which was over half of
> the grant p99. Comparisons between such runs need repeating before anything is built on them.

## Problem

`crunch` arrives evenly, never merges and fetches one commit at a time, so only that was tuned. Traffic with stale merges,
catch-up fetches, bursts and bulk edits gave `5ce105f` a grant p99 above a second. The benchmark has to offer that traffic from
six cores, and still check every answer.

## The driver

| Question | Chosen | Rejected |
|---|---|---|
| How to merge a branch that is 20,000 commits behind | Apply the branch's own files to the trunk's tree. That costs what the branch changed, so nothing is precomputed but the bulk edit | Precomputed merges: the trunk gains 33 commits a second, and they would merge a tip that nobody has any more |
| How to follow a trunk on which the server rebuilds submits | Rebuild each acknowledged submit on the known tip until its id equals the reply's. The id covers tree and history, so this is also the check | Fetching the trunk: it needs a pack decoder, and believes the server |
| What a catch-up merges | The trunk, and then a carry if the head has not landed | The head's branch: every branch would soon hold every unlanded edit |
| How scheduled merges stay stale | Each takes a branch of its own | The clients' branches: after a minute nearly all would be current |
| Files in one request | Uniform in the logarithm from 2 to 200, so 43 on average | Uniform, 101 on average. Not measured; it would be harder on the server |
| Transfers of the bulk user | 64 | 8, as in Git LFS: with a trip for each object, `5ce105f` needs 210 s for 20,000 |
| An earlier release | Its own `causald` creates the cluster, and default settings are omitted | A second build of the driver |

What failed:

- A pool of connections for each client ran out of 20,000 open files as soon as the server fell behind. Each client now keeps one,
  and borrows for concurrent requests. Locks have their own limit, or slow fetches hold them back inside the driver.
- Buffering lock lists, ref lists and packs took 15% of the driver's CPU in a backlog. They are streamed.
- A run against an overloaded server did not end for minutes. `--drain-timeout` ends it as void.
- In `failover`, the driver inflated each clone's pages, tens of megabytes for each of 300. It now inflates only the last gzip
  segment, which has the cursor.

## First measurement

`534f76e`, before the new fetch path, staged commands and batching. `studio`, 20 s, one run each, on the links described below.

| Traffic | Grant p99 in a, b, c | Cores of a, b, c |
|---|---|---|
| All (void: clients still waited after 20 s) | 1.9, 1.3, 3.7 s | 6.2, 5.8, 7.2 |
| No merges and no fetches | 0.37, 0.61, 5.7 s | 5.3, 4.3, 5.6 |

Before the burst p99 was 94 to 330 ms. After it, office c never recovered. With all traffic, fetches took 29% of c's CPU. The wrong guess
was that merges and fetches were the whole problem. Requests for several files more than double the locked files: about 10,000 a second,
and 23,000 in a burst, each with a grant and a release.

## Two fixes in the server

**The feed's page cache.** After a leader kill, 300 clones needed 53 s for a view, and 75 had none after a minute. The cache (W-TinyLFU,
100,000 records) kept the pages that every clone had already read, and rejected each new one as rarely used. Past its capacity, every
clone built every page again: 95 rebuilds in one reply to 19 clones in `TestClonesShareEveryPageOfABacklogBeyondTheCache`, and
none with eviction in order of insertion. That test depended on the wall clock, because pages expire, and ran for nine minutes with the race
detector on a busy machine; it now drives the cache alone, in virtual time. Answering a long backlog with the live locks was rejected, because release markers carry
the heads that an offline clone warns about.

**Locks waited for the trunk's newest objects.** Every check asked for the trunk's tip, whose pack is stored by one goroutine after all
earlier packs in the log. A check now reads an earlier stored tip if the file has no link and no marker since (`repo/trunktip.go`).
After a landing it still waits, because an import shares that marker. This came from reading the code, and its gain was not measured by itself.
To test it, the server was patched to use the oldest permitted tip always: the chain scenarios and 16 seeds of the model passed.

## Result

```sh
causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --duration 40s --drain-timeout 15s --seed N --causald PROGRAM
```

One quiet machine with 32 virtual cores and one disk; 8 cores for each replica; leader a; old and new alternately. The 40 s hold two bursts
and one bulk edit. **The target, 76, 76 and 91 ms, is missed.** All six runs are void, because clients still waited 15 s after the end. Their
figures are lower bounds, and their records were not checked.

| Release, seed | Grant p99 in a, b, c, ms | Grant p50, ms | Clients still waiting | Driver's lateness p99, ms |
|---|---|---|---|---|
| `5ce105f`, 1 | 13,599, 11,698, 35,652 | 4,899, 3,449, 13,304 | 64,769 | 8 |
| `5ce105f`, 2 | 14,582, 8,110, 27,263 | 6,357, 1,462, 14,582 | 53,639 | 7 |
| `5ce105f`, 1 | 16,974, 9,437, 34,341 | 8,126, 3,195, 11,928 | 68,137 | 13 |
| `d64ee60`, 1 | 293, 314, 3,850 | 105, 101, 1,151 | 687 | 24 |
| `d64ee60`, 2 | 333, 297, 5,063 | 101, 98, 582 | 550 | 27 |
| `d64ee60`, 1 | 194, 214, 1,823 | 87, 88, 427 | 551 | 23 |
| `d64ee60`, 1, 20 s, no bulk edit and no requests for several files; valid, no wrong answer | 125, 221, 175 | 73, 73, 90 | 0 | 5 |

`failover` on `d64ee60`, one run of 20 s, void with 158 clients waiting after 10 s: grant p99 over the 10 s from the kill was 1.8 s (target 1 s),
the longest gap 371 ms, and the 300 views took 10.8 s at p50 and 13.5 s at most (target 3 s; 53 s before, under less traffic).
The driver was 55 ms late at p99.

## The bottleneck

Replica c, which has half of the clients and the bulk user. It averages 6.6 of its 8 cores, the quiet seconds included. Its p99 is 90 to
200 ms until the bulk lock, and passes a second in the first burst. It rises again about when the bulk push starts, after an upload of 21 to 25 s;
that push took 23 s. Without the bulk edit and the requests for several files, c uses 4.8 cores and nothing queues for long. The two were not separated.

In the earlier profiles no single cost dominates: evaluating locks 16 to 20% (half of it tree lookups, a third state reads), system calls 11 to 18%,
allocation 12 to 14%, collection 7 to 14%. That CPU is the limit is an inference from these figures; waits were not profiled.

Not tried: sharing the directory walk among the files of one request, skipping the second decoding of a pack at the replica that received it,
a larger `memory_limit`, and separate machines. The driver's own lateness exceeds the target's margin of 10 ms, and counts in every figure.
