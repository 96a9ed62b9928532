# What a replica allocates, and what its heap costs

## Problem

Collections were 14 to 34 ms of the grant's p99, and the busiest replica allocated 346 MB/s ([where-the-time-goes.md](where-the-time-goes.md)).

Every run below shared a 32-core virtual machine at a load of 70 to 600, so no latency is reported, and CPU times vary by a third between runs of one build.
"Quarter" is `causal-bench mixed --scale studio --cores 0 --rtt none` with a quarter of each rate, all 1,800 watchers and the whole bulk edit. Each figure is one run.

## Changes

| Cause | Change | Gain by itself |
|---|---|---|
| `sync.Pool` keeps an object per processor and drops it after two collections. With 56 processors, compressors and buffers of up to 1 MB kept missing | Package `freelist` | About 1,150 of 4,790 MB at replica c in a quarter with `GOGC=100`; afterwards only the two pools that were converted later are among the 45 largest sites. That `GOGC` overstates it |
| gob grew its buffer for each forwarded group of small LFS objects | Length prefixes, sent from the objects' own memory | 337 and 929 MB in two such runs, of 4,790 and 4,280 |
| Each merge grew a new Pebble batch | One batch for all merges | 192 to 81 MB |
| Each event of each watch scanned the overlays for its user's last grants | A point read per replica | `KeepShownLocks` in 40 s: 2.5, 2.5 and 2.7 s at the three replicas, then 0.8, 0.9 and 0.7 |
| A push of many branches looked up copies for each pair of a branch and a commit, and each lookup took a slot of the transaction | Only the branch's own commits; no slot for an untracked read | It was 1,480 MB at the leader while the driver created its branches. The first change takes [a push of 1,000 branches](gains-by-reversion.md#in-counts-bytes-and-cpu-time) from 248 to 40 MB |
| Each fetch ran the same search for a complete tip once the replica had lost its majority | One search per branch at a time | It was 38 and 60% of a starved replica's CPU time in two runs. [64 concurrent searches](gains-by-reversion.md#in-counts-bytes-and-cpu-time) take 0.1 s of CPU time, against 2.4 to 3.0 |

`BenchmarkLocks` through the Git LFS API, 30,000 pairs on 4 processors. Each row adds to the one above.

| Build | Bytes for a pair | Allocations |
|---|---|---|
| `cf0b6045` | 38,862 | 367 |
| The reused batch, scans without a copy, and no slots for untracked reads | 36,288 | 363 |
| Keys of a short command share their prefixes | 35,315 | 367 |
| No copies of the request on the heap, and one concatenation for a sidecar's key | 33,253 | 345 |

The CPU times were 697, 557, 500 and 488 µs, but the first ran under a heap profiler and all on a busy machine, so they show no gain.
A whole quarter of 40 s allocated 308 MB/s on all three replicas before, and 273 after.

## Fewer collections

`GOGC=300` allowed about 3 GB of garbage where the default limit has room for over 5. From a live heap of 256 MiB the limit now decides. In those 40 s the three replicas
collected 6 times before and never after; the second had not reached its limit yet. The cost is memory: 5.8 to 6.7 GB were resident, against 3.4 to 4.2.

That exposed another cost. The first touch of a huge page took an estimated 5 to 8 ms here (CPU time of populating, divided by the growth), in whichever request allocated from it. A background goroutine now populates 2 GiB ahead of the heap.
`mcentral.grow`, where many of those faults fell, went from 1.7, 3.1 and 2.3 s to 0.5, 0.4 and 1.4. The goroutine took 8 to 12 s at each replica, which a process pays once.
A benchmark that starts from a fresh process counts that in its cores.

## Not built

| Design | Why |
|---|---|
| Pointer-free locks and caches | A whole collection took about 0.45 s of CPU time with 1.8 million live objects, of which records of the state were under half. Collecting half as often gains as much as removing them all |
| Few processors at the start of a collection, which fixes its number of mark workers | `runtime.GOMAXPROCS` waits for the end of the collection, so it cannot be raised again meanwhile |
| A lock table of its own | The profile of `crunch` is flat: system calls 16%, the allocator 14%, the chain rule 8%, the apply 5%, the merge 3%. The apply and the merge are all that another table replaces, unless it drops checks |
| A private HTTP/1.1 server for locks | `net/http` outside the handler is 12%. It would need its own timeouts and its own detection of a lost client, on which withdrawals depend |

So the targets of 50,000 lock requests/s and 2.5 cores were not reached by this work, and were not measured on an idle machine.

## Wrong guesses

- The lock path was expected to be most of the allocation. It was 15% of replica c's in a quarter.
- A heap profile only has what preceded the last collection, so the first ones showed the start of the process and nothing else.
