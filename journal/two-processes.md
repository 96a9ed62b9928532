# Two processes per office

## Problem

The grant p99 in office c is [105 to 123 ms](grant-stalls.md#result), against a target of 91. Above 100 ms, the plan was to build a second design and keep the better:
consensus and locks in a process with a small heap, and Git, LFS and the feed's fan-out in another, on the same 8 cores.

## What was built

An approximation from the product's existing roles, in `causal-bench` only. Each office runs its voter and a [cache replica](cache-replicas.md): d beside a, e beside b, f beside c.

| Flag | Effect |
|---|---|
| `--second-process all` | The voter receives locks, releases and checks. The second process receives pushes, submits, LFS uploads, fetches, lock lists and watchers |
| `--second-process reads` | Pushes, submits and uploads stay at the voter, which has to store their objects anyway |
| `--second-nice N` | The second process starts under `nice -n N` |
| `--second-cores N` | It gets N of the office's cores, and the voter the rest. Without this both use all, and the second process runs one Go processor per core |

The two reach each other over loopback, and share the queue and the 1 Gbit/s of each emulated link. The voter has three eighths of the office's memory limit, so 3 and 5 GiB
at scale `studio`. That ratio was not tuned. The requests and their checks are unchanged, and all six replicas are compared with the record at the end.
The report's `office` rows add up the cores and the memory of both processes. Stages, profiles and allocation rates are the voters'.

A cache replica was chosen over a read replica, which would store every LFS object a second time in each office.

## How it differs from the design

| In the design | Here | Effect on the comparison |
|---|---|---|
| The lock process has no Git or LFS work | The voter stores every Git and LFS object, and the leader's rebuilds all submits | Against two processes: those writes and allocations stay beside the grants |
| One log and one state per office | The second process has its own, and applies and syncs every command | Against: more CPU time, and six logs on one disk instead of three |
| Each entry crosses a link once | The leader sends it to both processes, and to a non-voter [with a bulk command's bytes](../docs/replication.md#bulk-commands) | Against: more work at the leader, and more urgent bytes on the link |
| The second process learns of a commit from the first | It learns from the leader | Its pushes, reads and watchers wait for [one more round trip](../docs/replication.md#commands-and-reads) in offices b and c. Grants do not |
| One `causald serve` with one port | Two members, and the driver chooses the port for each request | For: no request is forwarded between the processes |
| Both fail and restart together | Not built. The flags apply to `mixed` and `crunch`, without `--kill-leader` | Failover is not compared |

So a lower grant p99 here would justify building the design. A higher one rejects this arrangement, and is only evidence against a full split.

## How to run it

The code lost and was removed. Commit `140e42f2` has it.

```sh
causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --stages
causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --stages --second-process all --second-nice 10
causal-bench mixed --scale studio --packet-links bbr --loss 0.1 --stages --second-process reads --second-nice 10
```

The code is `secondprocess.go` in `internal/testing/bench/load` and `internal/testing/bench/testbed`, and their callers.

## Result

At scale `small`, three runs had no wrong answer: `all` with `--second-nice 10` twice, and `reads` with `--second-cores 2`. The machine was overloaded, so their latencies compare nothing.

At scale `studio` the designs alternated at `69bb5279`, without `--stages`, on an otherwise idle 32-core virtual machine. No run had a wrong answer.

| Runs in order | One process | `all`, niceness 10 | `reads`, niceness 10 |
|---|---|---|---|
| Grant p99 in c, ms | 131, 111, 117 | 338, 213, 391 | 592 |
| Grant p99 in a; b, ms | 102, 85, 89; 109, 91, 91 | 114, 146, 124; 149, 133, 195 | 436; 385 |
| Push p99, ms | 118, 102, 107 | 684, 411, 627 | 257 |
| Fetch p99, ms | 247, 217, 220 | 1,880, 1,229, 1,561 | 1,184 |
| Release visible, p99, ms | 1,180, 930, 987 | 1,700, 1,270, 2,826 | 1,561 |
| Cores of office c | 4.3, 4.0, 4.1 | 6.9, 6.3, 6.5 | 5.9 |
| Stolen CPU time, % | 8.5, 2.0, 2.0 | 7.9, 4.2, 16.3 | 14.8 |
| Void, because the emulator was late | None | The third | Yes |

**One process stays.** The best run of two processes, with 4.2% stolen, is worse than the worst run of one, with 8.5%. The second process adds about 2.4 cores to office c, which then uses 6.5 of its 8.
The single run of `reads` decides nothing about that variant.
