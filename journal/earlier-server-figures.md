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
