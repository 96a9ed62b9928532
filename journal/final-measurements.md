# The last measurements of 0.5.0

All ran on otherwise idle 32-core virtual machines. [The manual](../docs/performance.md) has their figures.

| Measurement | Commit | Runs |
|---|---|---|
| `mixed` at scale `studio` | `69bb5279` | Three, alternating with `eb6fd39c` and with [two processes](two-processes.md#result) |
| `crunch` [against `fb66d16`](baseline.md#under-todays-driver), and [with caches](many-cache-replicas.md#on-an-idle-machine) | `194ec48e` | Three alternating pairs; one for each cluster and rate |
| `failover`; `crunch` with 1% loss | `f87da5f9` | Two; one |
| `clients` | `a1b01596` | One |
| [2 GiB](assets-workload.md#2-gib-on-an-idle-machine); [import](import-uploads.md#on-an-idle-machine) | `d6a1da86` | Three; one |
| [`assets`](assets-workload.md#scale-studio) with 96 files | | Four attempts, of which none finished |
| [`assets` at scale `small`](#assets-at-scale-small) | `e654a76e` | One |
| [The whole cycle against Gitea](#the-whole-cycle-against-gitea) | `e654a76e` | Three, alternating with `d6a1da86` |

`saturate`, the degraded leader and the floods (`68bec6ec` with `c9b8c783`, and `a49b2640`) and fetch capacity (`facb5319`) were not repeated.

## The headline

| Grant p99 in c, ms | Runs | Stolen CPU time, % |
|---|---|---|
| `523b7dc9`, earlier and on another machine | 110, 123, 105 | 0.1, 7.5, 0.2 |
| `69bb5279` | 131, 111, 117 | 8.5, 2.0, 2.0 |
| `eb6fd39c`, void | 263, 133, 121 | 4.6, 3.2, 1.0 |

The first two rows did not alternate, so they show neither a regression nor its absence.

**The runs of `eb6fd39c` are no valid comparison.** They had 55, 58 and 50 wrong answers, such as "a refusal names revision X, which did not edit it", and only 43% of the pushes and submits.
That release rebases a submit or a landing, while today's driver computes the id of [a merge](merged-submits.md) and expects it. At scale `small`, one run each:

| `mixed --causald EB6FD39C/causald` | Wrong answers |
|---|---|
| As it is | 29 |
| `--submit-share 0`, so with landings | 667, such as "answered with revision X, which is not its landing on the trunk" |
| `--submit-share 0 --landing-rate 0` | 0, and the run is valid |

The answers at scale `studio` were not traced one by one. That release's last valid figures, under the driver of their day, are [132, 139 and 122 ms](link-emulation.md).

## The client

In the large clone, this run was slower than [the two at `a49b2640`](overlapped-transfers.md#on-an-idle-machine). The wait for the end of the second explains `submit` and `unlock`.
It does not explain `lock --sync`, 778 ms against 469 to 641, or `status`, 458 against 349 to 382. That was not investigated; in the small clone both were faster than before.
In that clone, a cycle with stock Git and Git LFS took 4.6 s, of which the pull took 3.0.

## The whole cycle against Gitea

`causal-bench clients --rtt none --gitea GITEA`, at scale `small` with 20,000 files. No run was void or had a wrong answer. Each has five cycles per product.

| | `e654a76e` | `d6a1da86` |
|---|---|---|
| Causal, median; slowest, ms | 178, 152, 157; 1,172, 173, 163 | 160, 168, 184; 179, 176, 187 |
| Gitea, median; slowest, ms | 1,030, 903, 965; 2,998, 2,916, 2,785 | 899, 901, 1,006; 2,499, 2,810, 2,769 |
| Ratio of the medians; the target is 5 | 5.8, 5.9, 6.2 | 5.6, 5.4, 5.5 |
| Stolen CPU time, % | 0.4, 0.2, 0.2 | 0.1, 0.2, 0.2 |

The driver submits directly after it saves, so `submit` rarely waits for the end of the second. A cycle with that wait takes up to 1 s longer and can miss the target.
The cycle of 1,172 ms fits such a wait, but was not traced. With 200,000 files, the only comparison ran [on a busy machine and with link delay](overlapped-transfers.md), and gave a ratio of 3.9.

## Assets at scale `small`

`causal-bench assets --scale small`, without Gitea, finished all phases in 93 s, with 0.2% stolen and no wrong answer. It made 36 edits of 18 files of 1 to 48 MiB, beside 500 small objects.
This does not show that the last phase ends at scale `studio`. Client figures are for `submit` / `lock --sync`, and times include the offices' delays.

| Files | Times one hash and one copy | Client bytes, % of the size | WAN bytes, % | Peak memory, MiB |
|---|---|---|---|---|
| Compressible, under 4 MiB | 88 / 52 | 22 / 23 | 59 | 36 / 27 |
| under 32 MiB | 22 / 8.0 | 22 / 22 | 49 | 44 / 30 |
| 48 MiB | 15 / 5.5 | 67 / 67 | 90 | 47 / 31 |
| Patched, under 4 MiB | 110 / 49 | 1.6 / 2.8 | 11 | 35 / 26 |
| under 32 MiB | 21 / 10 | 1.1 / 1.2 | 3.3 | 43 / 33 |
| 48 MiB | 9.4 / 4.6 | 1.0 / 1.1 | 2.3 | 42 / 33 |
| Replaced, under 4 MiB | 172 / 42 | 101 / 102 | 220 | 41 / 25 |
| under 32 MiB | 65 / 13 | 100 / 100 | 213 | 51 / 28 |
| 48 MiB | 16 / 4.6 | 100 / 100 | 212 | 49 / 30 |

The file server, which has no replicas and no link delay, took 0.5 to 1.1 times one hash and one copy.
On 100 Mbit/s, the multiples were 29 / 31 for compressible files, 14 / 8.2 for patched and 81 / 61 for replaced ones, against the file server's 15 / 28, 50 / 44 and 45 / 45. So only patched files were faster there.
The WAN carried 436 MiB, with `crunch`. The worst office's grant p99 was 97.5 ms, and 97.3 beside the file server.
