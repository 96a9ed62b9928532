# The last measurements of 0.5.0

All ran on otherwise idle 32-core virtual machines. [The manual](../docs/performance.md) has their figures.

| Measurement | Commit | Runs |
|---|---|---|
| `mixed` at scale `studio` | `69bb5279` | Three, alternating with `eb6fd39c` and with [two processes](two-processes.md#result) |
| `crunch` [against `fb66d16`](baseline.md#under-todays-driver), and [with caches](many-cache-replicas.md#on-an-idle-machine) | `194ec48e` | Three alternating pairs; one for each cluster and rate |
| `failover`; `crunch` with 1% loss | `f87da5f9` | Two; one |
| `clients` | `a1b01596` | One |
| [2 GiB](assets-workload.md#2-gib-on-an-idle-machine); [import](import-uploads.md#on-an-idle-machine) | `d6a1da86` | Three; one |
| [`assets`](assets-workload.md#scale-studio) | | Four attempts, of which none finished |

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
