# Comparisons with earlier releases

[Performance](../docs/performance.md) has only the newest measurement of each figure. These are the comparisons and past runs that it once had, on the hardware that it describes.
*The first version* is 0.1.0 (`5ce105f`), *the second* 0.2.0 (`33e25ab`), and *the earlier build* one from shortly before `ca1eb86`, between 0.3.0 and 0.4.0.
[The client's earlier figures](earlier-client-figures.md) are apart.

## Throughput and large requests

A figure with large transfers on emulated links is an upper bound: it was measured with an emulator that fell behind at 1 Gbit/s.

```sh
causal-bench saturate --rtt none --lock-rate 8000
causal-bench suite submit push batch-lock restart state-size --scale studio --packet-links bbr --loss 0.1 --duration 10s
go test ./test/transfer -run '^$' -bench PushSmallFiles -benchtime 1x
cd bench/peers && go run . --products etcd --benchmarks saturate
```

From the row of submits/s down, the earlier build also commits [a batch of submits in one round trip](bulk-commands.md#batches-of-submits).
The versions alternated on 32-core virtual machines that ran nothing else, under one `causal-bench` with equal memory limits. Cells are ranges, or the three runs in order.

| Figure | Earlier build | Second version | Target |
|---|---|---|---|
| Lock requests/s with p99 under 50 ms, no link delay, scale `small` | 28,400, 20,100, 25,600 | 14,700, 28,400, 22,900 | 40,000: missed |
| Stolen CPU time in those runs, % | 0.4, 5.9, 3.4 | 4.0, 4.6, 17 | |
| Their ratio to etcd 3.6.17, which answered 12,700, 14,000 and 19,100 right after each | 2.2, 1.4, 1.3 | | 2: met in 1 of 3 runs |
| Upload and push 10,000 small files with stock clients, through proxies, s | 5.8, 7.4, 5.3 | 7.3, 7.0, 6.3 | 5: missed |
| Lock 10,000 files under `crunch`, the faster of two in a; b; c, ms | 429–569; 451–664; 467–786 | 434–551; 436–545; 464–567 | 366; 366; 381: missed |
| The slowest of those six, ms | 799, 563, 662 | 879, 535, 520 | |
| Release them, p50, ms | 696, 516, 504 | 496, 413, 412 | |
| Submits/s to one trunk | 399, 412, 354 | 352, 410, 389 | 200: met |
| Slowest one-file submit beside a submit of 20,000 files, ms | 296, 223, 230 | 1,155, 1,143, 1,294 | 198; 198; 243: missed in a and b, and once in c |
| One-file pushes/s on 300 branches | 693, 3,304, 1,935 | 1,259, 522, 1,712 | 1,000: met in 2 of 3 runs |
| Restart after SIGKILL to a grant, slowest of three in one run, s | 1.4 | 1.6 | 5: met |
| State per new branch; new scope, one run without link delay, bytes | 260; 404 | 256; 394 | 1,000: met |

Releasing 10,000 files is slower than in the second version, by 90 to 200 ms. The cause of the spread in pushes/s is unknown; stolen CPU time was at most 1.3%.
Gitea 1.25.5 answered 100 lock requests/s beside the first version.

## Shared and idle links

`causal-bench links` at scale `small`, three runs each, with everything on one 8-core virtual machine. A shared link has 100 Mbit/s and one
competing TCP flow in each direction. [The journal](shared-links.md) has more kinds of link.

| Link | 24 MiB durable on a majority | Worst grant p99 without uploads | With uploads |
|---|---|---|---|
| Shared with Reno | 3.0–5.9 s | 175–217 ms | 331–420 ms |
| The same, second version | Six uploads did not end in 110 s | | |
| Shared with BBR, shortly before the earlier build | 3.8–7.7 s | 241–343 ms | 629–760 ms |

The target, that uploads add at most 15 ms to grants, is missed. An idle link carries 32 kbit/s in its busier direction, down from 650.

## The second version under loss

```sh
causal-bench crunch --scale studio --duration 15s --packet-links reno --loss 1
cd bench/peers && go run . --scale studio --rtt offices --products etcd --benchmarks crunch --packet-links bbr --loss 0.1
```

| Grant p99 under `crunch`, ms | Office a | Office b | Office c | Target in c |
|---|---|---|---|---|
| The first version, on a busier host | 138–157 | 341–483 | 354–410 | |
| etcd 3.6.17, a bare compare-and-swap with no other load, on a busier machine | 158 | 369 | 433 | Half of it: met |
| BBR, no loss | 79 | 81 | 96 | 88: missed |
| Reno, no loss | 78 | 84 | 105 | 88: missed |
| Reno, 0.1% loss | 80 | 90 | 104 | 88: missed |
| BBR, 1% loss | 92 | 95 | 104 | 106: met in c, missed in a and b by 1 and 4 ms |
| Reno, 1% loss | 79 | 82 | 94 | 106: met |
| Reno, 1% loss in bursts of 5 | 78 | 90 | 99 | 106: met |

Rows without a range are one run of 15 s. The first two have BBR and 0.1% loss. With Reno and 0.1% loss, etcd's run did not end within two minutes.

| Figure | Target | Result | Met |
|---|---|---|---|
| 24 MiB of new content durable on a majority, 0.1% loss, p50 in a, b, c | 1.5 s | 0.53, 0.43, 0.58 s. A link's first transfer takes about 1 s | Yes |
| Bytes to each peer for an edit of a tenth of 256 MiB | A fifth | 11%, in 1.7 s | Yes |
| Gap in grants when one link to the leader is cut, in the simulation | 1 s | 0.84–0.97 s | Yes |
| An empty replica with 1.4 GB of state votes again, under full writes and few reads, at 200 Mbit/s through proxies | 90 s, 2 GB | 56, 71 and 85 s, the last of them void; 1,820 MiB | Yes |
| Replay of 1,000 provisional pushes; another push meanwhile | 5 s; 1 s | 1.3 s; 0.36 s | Yes |
| Longest pause of the log for 10,000; 50,000; 200,000 locks | 10 ms | 5; 4; 22 ms | To 50,000 |

### On separate machines

Three 8-core virtual machines on shared hosts, with the links above, an MTU of 1,500 between them and the default limit on socket buffers. A
fourth runs the driver. Their traffic passes through a tunnel in user space that carries about 60 MB/s and adds a tail of its own.

Lock requests alone at the studio's rate, on a small repository, one run of 15 s each. Cells are the grant p99 in the worst office:

| Loss | BBR | The first version | CUBIC | The first version |
|---|---|---|---|---|
| None | 131 ms | 219 ms | 119 ms | 116 ms |
| 0.1% | 140 ms | 348 ms | 122 ms | Did not finish |
| 1% | 125 ms | 497 ms | 144 ms | Did not finish |

`crunch` at scale `studio`, with CUBIC and 0.1% loss, three runs each:

| Grant p99, ms | Office a | Office b | Office c |
|---|---|---|---|
| A tenth of the watchers, fetches and lists | 141–177 | 112–137 | 148–167 |
| All of them | 491–1,630 | 229–274 | 317–382 |

With all reads, the leader's machine was overloaded, most likely its tunnel, and a release took up to 9 s to reach its watchers.
Whether their streams had ended first, as [P4](../docs/guarantees.md#limits) requires, was not reported.

## The rebuilt client against 0.4.0

The two clients alternated three times against the same server, for six samples each, at a load of 9 to 20 on 32 cores.
The clone had 200,000 files and was in office c.

| Command | `eb6fd39c`, ms | 0.5.0 at `81b86ee3`, ms | Target | Processes, with descendants, in a small clone |
|---|---|---|---|---|
| `lock` | 263–328 | 121–134 | 111: missed | 4 |
| `lock --sync` | 2,948–4,510 | 409–545 | 400: missed | 7 |
| `status` | 1,517–2,121 | 267–327 | 500: met | 7 |
| `submit` of the named file | 2,922–3,771 | 481–580 | 500: met in 1 of 6 | 9 |
| `unlock` | 816–994 | 225–239 | 300: met | 4 |

## Last figures of older releases

These were not measured again for 0.5.0. *0.4.0-dev* is a build between 0.3.0 and 0.4.0.

| Figure | Result | Target | Release |
|---|---|---|---|
| 24 MiB of new content durable on a majority, 0.1% loss, p50 in a; b; c (`causal-bench links`) | 0.53; 0.43; 0.58 s. A link's first transfer takes about 1 s | 1.5 s: met | 0.2.0 |
| Bytes to each peer for an edit of a tenth of 256 MiB (`causal-bench asset-edit`) | 11%, in 1.7 s | 20%: met | 0.2.0 |
| Submits/s to one trunk | 399, 412, 354 | 400: met in 1 of 3 | 0.4.0-dev |
| One-file pushes/s on 300 branches; the cause of the spread is unknown | 693, 3,304, 1,935 | 1,000: met in 2 of 3 | 0.4.0-dev |
| Upload and push 10,000 small files with stock clients, through proxies, s | 5.8, 7.4, 5.3 | 5: missed | 0.4.0-dev |
| Lock 10,000 files under `crunch`, the faster of two in a; b; c, ms | 429–569; 451–664; 467–786 | 366; 366; 381: missed | 0.4.0-dev |
| Release them, p50, ms | 696, 516, 504 | | 0.4.0-dev |
| Slowest one-file submit beside a submit of 20,000 files, ms | 296, 223, 230 | 198; 198; 243: missed in a and b, and once in c | 0.4.0-dev |
| State per new branch; new scope, one run, bytes | 260; 404 | 1,000: met | 0.4.0-dev |
| Longest pause of the log for a request of 10,000; 50,000; 200,000 locks, ms | 5; 4; 22 | 10: met up to 50,000 | 0.2.0 |
| From a restart after SIGKILL to a grant, slowest of three (`causal-bench restart`) | 1.4 s | 5 s: met | 0.4.0-dev |
| Gap in grants when one link to the leader is cut, in the simulation | 0.84–0.97 s | 1 s: met | 0.2.0 |
| Replay of 1,000 provisional pushes; another push meanwhile | 1.3 s; 0.36 s | 5 s; 1 s: met | 0.2.0 |
| An empty replica with 1.4 GB of state and 690 MB of Git objects votes again; its peak anonymous memory | 56, 71 and 85 s, the last run void; 1,820 MiB | 90 s; 2 GB: met | 0.2.0 |
| Bytes to each peer per grant under `crunch`, before repeats | 262–273 | 250: missed | 0.4.0-dev |

The empty replica is `causal-bench catch-up --scale studio --cores 0 --watchers 18 --fetch-rate 1 --list-rate 0`, at 200 Mbit/s through proxies, on `tmpfs` of an overloaded machine.

### Lossy, shared and idle links

Release 0.2.0, one run each.

```sh
causal-bench crunch --scale studio --duration 15s --packet-links reno --loss 1
```

| Grant p99 under `crunch`, ms | Office a | Office b | Office c | Target in c |
|---|---|---|---|---|
| BBR, no loss | 79 | 81 | 96 | 88: missed |
| Reno, no loss | 78 | 84 | 105 | 88: missed |
| Reno, 0.1% loss | 80 | 90 | 104 | 88: missed |
| BBR, 1% loss | 92 | 95 | 104 | 106: met in c, missed in a and b by 1 and 4 ms |
| Reno, 1% loss | 79 | 82 | 94 | 106: met |
| Reno, 1% loss in bursts of 5 | 78 | 90 | 99 | 106: met |

Release 0.4.0-dev: `causal-bench links` at scale `small`, three runs each, with everything on one 8-core virtual machine. A shared link has 100 Mbit/s and one
competing TCP flow in each direction. [Links between offices](../docs/links.md#what-users-see-on-a-slower-link) has more kinds of link.

| Link | 24 MiB durable on a majority | Worst grant p99 without uploads | With uploads |
|---|---|---|---|
| Shared with Reno | 3.0–5.9 s | 175–217 ms | 331–420 ms |
| Shared with BBR | 3.8–7.7 s | 241–343 ms | 629–760 ms |

The target, that uploads add at most 15 ms to grants, is missed. An idle link carries 32 kbit/s in its busier direction.

### On separate machines

Three 8-core virtual machines on shared hosts, with the same delays, and the driver on a fourth (`--cluster`). Their traffic crosses a tunnel in user space,
which uses their cores and adds a tail of its own. At an MTU of 1,500 it carries about 60 MB/s.

Release 0.4.0-dev, with an MTU of 60,000 and 0.1% loss. Each row is one run, with 3 to 4% of the driver's CPU time stolen.

| `mixed` on separate machines | Grant p50 in a; b; c, ms | Grant p99, ms | Submit p99 in c | Release visible, p99 |
|---|---|---|---|---|
| A tenth of the watchers, fetches and lists | 76; 78; 97 | 188; 235; 480 | 0.7 s | 1.4 s |
| All of them, in a second repository | 92; 91; 182 | 487; 353; 1,282 | 1.3 s | 2.0 s |

Release 0.2.0, with an MTU of 1,500: lock requests alone at the studio's rate, on a small repository, one run of 15 s each.

| Grant p99 in the worst office, ms | No loss | 0.1% loss | 1% loss |
|---|---|---|---|
| BBR | 131 | 140 | 125 |
| CUBIC | 119 | 122 | 144 |

### Scaling

Release 0.1.0, on links through TCP proxies, which hide congestion control and loss.

#### Growth with the repository

One replica and its driver share an 8-core machine, at 4,000 lock requests/s. Half come from any branch, and a fifth of the branches forked
anywhere in history. Each pair differs in one flag and ran alternately on one machine, so compare only within a pair. Cells are medians.

```sh
causal-bench crunch --scale studio --replicas 1 --rtt none --cores 0 --files 250000 --branches 1200 --commits 20000 --directory-width 2000 \
  --push-rate 0 --fetch-rate 0 --list-rate 0 --watchers 0 --standing-locks 5000 --warmup 15s --duration 15s
```

| Ten times the | Grant p50, ms | Grant p99, ms | CPU per request, µs | Live heap, MiB | p99 in the first 3 s, cold page cache, ms |
|---|---|---|---|---|---|
| Files | 1.1 → 1.3 | 4.5 → 9.2 | 594 → 687 | 276 → 439 | See below |
| Branches | 1.9 → 1.8 | 8.7 → 9.2 | 725 → 715 | 278 → 289 | 89 → 69 |
| Commits | 1.6 → 2.5 | 10.6 → 11.6 | 636 → 655 | 267 → 335 | 58 → 200 |
| Directory width | 1.6 → 1.6 | 9.2 → 8.4 | 697 → 697 | 305 → 270 | 86 → 61 |

Every pair's ranges of warm p99 and CPU overlap. With 2.5M files, three newly started replicas answer their first 3 s of 12,000 requests/s
with a p99 of 36 to 70 ms, with a warm page cache. The last column is an upper bound, from a build whose start also searched every tree for attributes.

#### Ten times the studio

The `10x` repository (25M files, 120,000 branches, 1M commits, 500,000 standing locks) loads in 12 minutes. Its request rates are out of
reach: 40,000 lock requests/s is more than twice what three replicas answer. One attempt at a quarter of those rates overloaded the driver
first, so the sustainable share is unknown. At the studio's lock, push and watcher rates, three consecutive runs of 15 s gave:

```sh
causal-bench suite crunch crunch crunch --scale 10x --duration 15s --memory-limit 6GiB \
  --lock-rate 4000 --push-rate 100 --watchers 1800 --fetch-rate 3 --list-rate 0.5
```

| | Office a | Office b | Office c |
|---|---|---|---|
| Grant p99, first run after a start | 139 ms | 155 ms | 171 ms |
| Grant p99, second and third run | 80 ms | 82 ms | 100–102 ms |
| One trip + 25 ms | 91 ms | 91 ms | 106 ms |

Replicas used 3.5 to 4.7 cores and up to 5.4 GiB of anonymous memory.

#### More replicas

Each replica has its own one-core virtual machine: three voters, and the rest read replicas. Capacity is the highest step at which every run passed.

| Replicas | Fetches/s listing 12,000 branches, p99 under 1 s | Watchers at 100 lock requests/s, p99 under 500 ms |
|---|---|---|
| 3 | 452 (one run) | 4,200 |
| 6 | 900 | 7,200 |
| 12 | 1,800 | 7,200 (one run) |

Fetches are bound by each machine's network path, at 47 MB/s. With 12 replicas the leader's one core is the limit, because it replicates to
eleven peers besides serving its share of the watchers. A larger leader was not measured.
