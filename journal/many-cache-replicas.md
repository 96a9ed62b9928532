# Many cache replicas

## Problem

The target has 12 cache replicas, and a studio may want 30. `causald dev --cache-replicas 30` took 37 GiB while idle.

All runs are processes on 12 of 32 cores that other work overloaded (load 100 to 900). No latency from them is a result. CPU per request is
also too low under overload, because a starved process works in larger batches.

## The first limit: what each pair of members costs

Every pair kept three streams open in each direction, and pinged 20 times a second. On a link that counts as long, the two urgent streams each have a compression
window of 4 MiB, which is 8 MiB at the sender and 4 at the receiver. So a replica's memory grew by up to 24 MiB per member. Above 256 MiB of live data
a replica lets its heap grow toward `memory_limit`, which multiplied that. In a heap profile with 15 members, 106 of 155 MB were those windows.

| Change | Why it is safe |
|---|---|
| The stream of pings has a window of 32 KiB | A ping resembles the previous one |
| Two read or cache replicas open only that stream, and a stream's write buffer grows on use | Neither can lead. Any other stream opens with its first message |
| They ping each other every 250 ms | That contact only selects sources of objects, with a timeout of 1.5 s |

Idle clusters, one or two runs each. "Before" is de8d0287.

| Replicas | Anonymous memory of all: before | after | Live heap of a cache: before | after | Cores of a cache: before | after |
|---|---|---|---|---|---|---|
| 3 | 82 MiB | | | | 0.07 (a voter) | |
| 15 | 2,027; 2,093 MiB | 1,881 MiB | 155 MB | 86 MB | 0.154; 0.172 | 0.131 |
| 33 | 38,151 MiB | 9,785 MiB | | 127 MB | 0.155, starved | 0.135 |

The row of 15 was taken while learners still opened all streams and write buffers were allocated at once. The three changes were not measured apart. By the profile, the windows
gave the memory, and only the pings can have changed the CPU. Loopback links count as long under this load, so a quiet site has less of either cost.
A voter still has a full window for each member, since it may lead.

## The second limit: the leader's writes

`crunch` with 100,000 files, 1,100 lock requests/s and 12 caches: the leader used 0.85 to 0.87 cores, another voter 0.44 and a cache 0.36. In the leader's profile, writing to
peers and reading their acknowledgements took 3.8 to 4.0 of about 9 s, against about 1 s at another voter. The bytes are no limit: 41 per grant and peer.

| Option | Verdict |
|---|---|
| Caches follow a follower or each other | A follower's tail may be uncommitted, and a second hop adds latency. Not built |
| Compress once for all peers | Each stream omits its recipient's own commands, and has its own history. Compression is a third of the cost of a write. Not built |
| Space the writes to each reader by 0.25 ms per reader, at most 8 ms (chosen) | The total stays near 4,000 writes/s. A request at one of 12 caches waits up to 3 ms more, of a budget of 25 |

| Writes/s to one reader, counted in the simulation at 7,000 commands/s | Without | With |
|---|---|---|
| 12 readers | 1,812 | 336 |
| 30 readers | 1,820 | 136 |

**The gain in CPU is not confirmed.** At 1,100 requests/s, where a reader got about 500 packets/s before, three alternating pairs gave the busiest replica 0.42, 0.87 and 0.85 cores without
the spacing, and 0.35, 0.99 and 1.10 with it. The machine's load differed more than that between runs. A write with its acknowledgement cost roughly 45 µs there, which by arithmetic is
1.0 core without and 0.2 with the spacing at the simulated rate, and 2.5 against 0.2 with 30 readers. The machine could not offer that rate. To compare, make `getReaderWriteInterval` return 0.

## Runs

| Replicas | Repository | Lock requests/s | Cores of all | Anonymous memory of all | Wrong answers |
|---|---|---|---|---|---|
| 3 + 12, before | 100,000 files | 2,566, overloaded | 4.9 | 10,190 MiB | 0 |
| 3 + 12 | 100,000 files | 1,098 | 6.0 | 4,961 MiB | 0 |
| 3 + 30 | 50,000 files | 1,380, overloaded | 5.7 | 11,573 MiB | 0 |

```sh
causal-bench crunch --scale studio --cores 0 --cache-replicas 12 --files 100000 --branches 1200 --commits 5000 --directory-width 2000 \
  --standing-locks 5000 --lock-rate 1000 --push-rate 10 --fetch-rate 5 --list-rate 0.5 --watchers 150 --duration 12s --memory-limit 768MiB
```

A run with 30 caches and no spacing had not drained after 5 minutes at a load of 600 to 900, and was stopped unchecked.

**The `10x` repository was not run.** A cache has all Git objects and the whole state: 3.6 GB of packs and up to 5.4 GiB of memory each, so 15 replicas need over 54 GB of disk and 80 GiB.
That is the next limit of a small site, and no part of it is shared between replicas.

## On an idle machine

`194ec48e` on an otherwise idle 32-core virtual machine, one run each, all without a wrong answer:
`crunch --scale studio --cores 0 --duration 15s --drain-timeout 40s --memory-limit 4GiB --cache-replicas 12`. `--rtt` gave each of the first 12 caches the delays of one office to the other offices' voters.
The links were proxies, because with `--packet-links` the tenth replica, the first on 127.0.0.2, never became ready.

| Caches; further flags | Requests/s | Grant p50/p99 at voters a; b; c, ms | At caches in a; b; c | Driver lateness p99 | Cores of a; d; all replicas | Stolen, % |
|---|---|---|---|---|---|---|
| 12 | 4,410 | 103/372; 104/411; 118/412 | 110/417; 184/492; 202/565 | 240 ms | 2.7; 1.4; 23.3 | 1.1 |
| 12; `--lock-rate 10000 --list-rate 2` | 10,967, void | 6,800/10,400 | The same | 10 s | 2.8; 1.3; 21.7 | 5.5 |
| The same with `--watchers 18000 --push-rate 125` | 10,986, void | 11,300/15,600 | The same | 15 s | 2.6; 1.5; 25.4 | 0.4 |
| 30; `--files 250000 --branches 1200 --commits 20000 --directory-width 2000 --standing-locks 5000 --lock-rate 2000 --push-rate 50 --memory-limit 2GiB` | 2,152 | 81/144; 81/144; 96/153 | 87/146; 156/221; 172/238 | 11 ms | 2.4; 0.6; 23.0 | 0.5 |

Cells for caches have the worst of four. In the last row, the figures of the last six replicas were not kept. In the third, a release took up to 71 s to be visible.

The driver's lateness accounts for nearly all of the void runs' latency, so they show this machine's limit and not the cluster's. The `10x` repository was therefore not tried.
One miss does not depend on the machine: a cache in b or c needs a round trip to the leader besides the commit's, so its p50 is 156 or 172 ms against a target of 91 or 106.

## What needs separate machines

Whether fetch capacity grows with the caches. A fetch of stored objects asks the leader only for a read barrier, so it should, as it did for read replicas up to 12.
The smallest cluster that answers it has 3 voters, 4 caches and 4 clients of one core each, with `causald member add --cache-size 2GiB`.

```sh
scripts/fetch-capacity.sh seed http://admin:TOKEN@VOTER:7400/capacity.git       # once, after: causald repo create capacity
scripts/fetch-capacity.sh measure http://admin:TOKEN@CACHE:7400/capacity.git    # on 1, 2 and 4 clients at once, each at its own cache
```

The sums should grow as 1, 2 and 4, and [they do](#fetch-capacity-on-separate-machines). The grant target is still not measured. It needs 15 machines of 8 cores and a driver:
`causal-bench crunch --cluster cluster.json --scale 10x --lock-rate 10000`.

## Fetch capacity on separate machines

Build facb5319 on 11 virtual machines, each with one AMD EPYC core of 2.6 GHz and 4 GiB, with round trips of 2 to 5 ms, an MTU of 60,000 and plain HTTP.
The script ran with `OBJECT_COUNT=64 DURATION=15`: 12,000 branches, whose list has 0.82 MB, assets of 4 MiB, and 16 connections per client.
All four caches were members and filled in every run, and only the number in use varied. The last row is a control, since the others add clients with the caches.
Each round had another order and other machines for one and two caches. Every client verified every asset's hash before each run. The timed replies are checked only for their status, and none failed.

| Caches in use | Clients | Lists/s, rounds 1, 2, 3 | Ratio of medians | LFS downloads, MB/s | Ratio of medians |
|---|---|---|---|---|---|
| 1 | 1 | 108, 119, 118 | 1 | 115, 98, 110 | 1 |
| 2 | 2 | 228, 250, 247 | 2.1 | 204, 207, 211 | 1.9 |
| 4 | 4 | 492, 470, 463 | 4.0 | 438, 392, 409 | 3.7 |
| 1 | 4 | 153, 141, 131 | 1.2 | 119, 95, 116 | 1.05 |

**Capacity grows with the caches.** With the same four clients, four caches serve 3.3 times the lists and 3.5 times the bytes of one. One client does not quite saturate a cache with lists.

CPU use is in percent of a core, from `/proc` while all clients were in the same phase. Cells span machines and rounds. A machine's figure includes stolen time.

| Caches; clients | Lists: cache machine | client machine | a voter's `causald` | Downloads: cache machine | client machine | a voter's `causald` |
|---|---|---|---|---|---|---|
| 1; 1 | 91–96 | 49–84 | 11–17 | 88–99 | 46–86 | 11–15 |
| 2; 2 | 84–98 | 44–83 | 15–20 | 77–100 | 42–82 | 13–16 |
| 4; 4 | 65–97 | 41–85 | 17–23 | 65–99 | 47–86 | 12–16 |
| 1; 4 | 100 | 17–35 | 12–18 | 100 | 11–27 | 13–17 |

**The limit is the cache's machine, but mostly not `causald`.** That process used 21 to 35% of the core, and the host stole 5 to 34%. The machines' traffic crosses a tunnel in user space, which
probably took most of the rest. So the ratios are the result, and the rates understate a real network. One of the four cache machines was only 65 to 77% busy in several runs, and its client was not saturated either.

**Downloads add no measurable load to the voters, and lists add a little.** An idle voter used 13 to 14%. From 115 to 475 lists/s, the mean voter rose from 15 to 21%, or about 0.17 ms per list, presumably for its read barrier.
Leader and followers are not told apart, because leadership moved.

| Caveat | |
|---|---|
| The hosts are shared, and such machines' speeds can differ by a factor of 2 | Within one run of four, a cache served 99 to 158 lists/s |
| The clients are not synchronized after their verification | Their phases of about 15 s ended up to 6.6 s apart, so the sums overstate a simultaneous rate if the machines share a limit |
| Not measured | Misses, eviction, packs, TLS, latency, concurrent writes, and more than four caches |

**The leader changed 13 times in the 8 minutes of these runs**, at least 12 times by a handover, although no voter was degraded or above 50% of its core. The log does not give a handover's reason.
A guess is that a saturated cache seems silent to the leader for longer than to another voter, which `reachesMore` takes for a cut link. [Followers now report such links](one-cut-link.md#unreliable-links), and this run was not repeated. The effect on grants was not measured.
With four clients, the one cache also logged that it was starved of CPU, in each round.

**What failed.** The first attempt never got past `seed`, which had been rehearsed with 20 branches. It imported all branches, and Git 2.39.5's `send-pack` was still computing after more than 2 minutes.
That seed took 0.8, 2.7 and 6.9 s of user CPU time for 1,000, 2,000 and 4,000 branches. The script now imports `main` and creates the branches in one request of its own. `causald import` still has that cost.
Both attempts together took 2.9 core-hours.
