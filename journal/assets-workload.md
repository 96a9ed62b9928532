# The workload `assets`

## Problem

Deltas, compression, cache replicas and the single fetch had tests, but no workload with real clients, uneven sizes and background load.
`docs/benchmarks.md` describes the result.

## Decisions

| Question | Chosen | Why not the alternative |
|---|---|---|
| Open or closed loop | A fixed list of edits, one at a time in each team | Two releases then move the same bytes. `lock --sync` pulls the branch, so concurrent edits in one directory would mix their bytes |
| When the baselines run | In their own periods of `crunch`, on regenerated content | Between the edits, their synced copies would count toward the grant p99. This also gives a grant p99 without assets in the cluster |
| WAN bytes by kind and size | Single edits without load, afterwards | A link's counter cannot attribute bytes. Git and Raft traffic, roughly 100 KB an edit, inflates the share of small files |
| Peak memory | GNU `time` | After `exec`, Linux keeps the parent's peak in the child's `rusage`, and the driver is large |
| The build machine | `git pull`, with stock Git LFS | That is what the guide tells it to run. So it gets no deltas |
| 36 replicas in 50 ports | The same ports on 127.0.0.2 to 127.0.0.4 | Two ports each would need 72 |

## Bytes and memory

Scale `small`: 36 edits of 18 files of 1 to 48 MiB, and 500 small objects. Two runs of each version with seeds 1 and 2, and links as proxies; the table has seed 2.
The load was 140 to 800 on 32 shared cores, so no time from these runs is a result. "Now" is 674e82d3.

```sh
causal-bench assets --cores 0 --seed 2 --gitea GITEA
causal-bench assets --cores 0 --seed 2 --causald EB6FD39C/causald --git-causal EB6FD39C/git-causal
```

Bytes are in percent of the files' size. Client figures are for `submit` / `lock --sync`.

| Files | Client bytes: eb6fd39c | now | WAN: eb6fd39c | now | MiB: eb6fd39c | now |
|---|---|---|---|---|---|---|
| Compressible, under 4 MiB | 100 / 101 | 22 / 23 | 227 | 62 | 18 / 19 | 34 / 27 |
| under 32 MiB | 100 / 100 | 22 / 22 | 215 | 49 | 19 / 22 | 44 / 28 |
| 48 MiB | 100 / 100 | 67 / 67 | 212 | 135 | 19 / 52 | 44 / 29 |
| on 100 Mbit/s | 100 / 102 | 22 / 25 | | | 17 / 18 | 42 / 28 |
| Patched, under 4 MiB | 101 / 103 | 4.0 / 4.9 | 17 | 13 | 17 / 18 | 29 / 28 |
| under 32 MiB | 100 / 100 | 1.1 / 1.3 | 4.9 | 3.8 | 21 / 19 | 39 / 33 |
| 48 MiB | 100 / 100 | 1.0 / 1.0 | 3.4 | 2.4 | 20 / 52 | 38 / 31 |
| on 100 Mbit/s | 100 / 100 | 1.0 / 1.1 | | | 18 / 52 | 40 / 32 |
| Replaced, under 4 MiB | 101 / 102 | 101 / 103 | 229 | 226 | 21 / 18 | 36 / 27 |
| under 32 MiB | 100 / 100 | 100 / 100 | 214 | 214 | 17 / 19 | 47 / 28 |
| 48 MiB | 100 / 100 | 100 / 100 | 319 | 212 | 20 / 52 | 47 / 28 |
| on 100 Mbit/s | 100 / 100 | 100 / 100 | | | 19 / 19 | 47 / 26 |

- The WAN carried 651 and 661 MiB for eb6fd39c, and 483 and 490 MiB now, with `crunch`. In the other run of eb6fd39c, the 319 was 211.
- No download had a wrong hash. That includes a run with one cache replica, where the WAN carried 318% of a replaced 48 MiB file to three peers.
- `git pull`, the file server and Gitea moved 100 to 106%. Gitea's pull of 48 MiB took 52 MiB, as that of eb6fd39c does.
- `submit` now takes about twice the memory for these sizes. Neither it nor `lock --sync` needs more for 48 MiB than for files under 32 MiB.
- The 67% and the 135% fit the rule that stops compressing on a fast link, since the proxies have no bandwidth limit.
- Patched files under 4 MiB miss the target of 2%: 1.7 / 2.9 with seed 1. The bytes include Git and lock traffic.
- The run with seed 2 of the new version is void, because its file server's period met the load of 800.

## What failed

The first run of eb6fd39c had 218 wrong answers. All were the driver's: `crunch` sent the push option `land`, which that release refuses.
The driver now omits the option once a server calls it unknown.

A `causald dev` with 30 cache replicas was not ready after 90 s, while the load rose from 200 to 800. Its logs were not kept, so the cause is unknown.
A second attempt, at a load of 120, was ready in 17 s, and an object pushed to one cache was cloned from another.
Those 33 nearly idle replicas had 34 GiB resident and had used 262 s of CPU after 23 s. Ten replicas had 1.8 GiB and 20 s. [Their connections](many-cache-replicas.md) were the cause.

## The targets

**2 GiB.** Whole commands at de8d0287, with one replica and two clones on one disk, at a load of 175 to 295. The edit overwrites 1% of each MiB. Each download was compared with its source.
The reference is `openssl dgst -sha256` and `dd conv=fsync`, before and after. The multiples in `docs/performance.md` use the mean of the two.

| Seconds: elapsed (user + system CPU) | Run 1 | Run 2 |
|---|---|---|
| One hash and one copy | 5.3 (1.9 + 2.3); 3.5 (1.6 + 1.1) | 5.9 (1.9 + 1.9); 5.0 (1.8 + 1.5) |
| `submit` of new content | 6.5 (3.1 + 3.9) | 17.3 (3.5 + 3.3) |
| `lock --sync` of new content | 4.5 (2.3 + 3.2) | 18.7 (2.2 + 13.3) |
| `submit` of the edit | 10.4 (3.9 + 2.4) | 22.2 (4.2 + 7.6) |
| `lock --sync` of the edit | 18.4 (2.4 + 18.2) | 16.6 (2.1 + 6.6) |

The replica peaked at 121 MiB. User CPU is steady, at 1.2 to 1.4 times the reference's for `lock --sync` and 1.8 to 2.4 for `submit`. The elapsed time varies fourfold for one
command, and follows the system time in `lock --sync`. That was not profiled. A guess is the allocation of page cache: these commands write the file two or three times, to the clone's store,
the working tree and the replica, and the reference once. A `submit` cannot get below two hashes in sequence (`client-transfers.md`), which is 3.5 s here. An idle machine must decide the target.

**A 1% edit of a small file.** The delta has 10.5 kB per MiB, which is 1.00%. The rest does not depend on the size: 4.3 kB in 4 requests for `submit`, and 10.8 kB in 10 for `lock --sync`, mostly
HTTP headers, the refusal with its plan, and the commit. So `lock --sync` meets 2% from 1.03 MiB on. The 4.0 and 4.9% above are from runs in which a command also catches up with the load's commits and locks.
Nothing was changed: those bytes take 1 ms at 100 Mbit/s.

**A cut.** `TestCutTransfersRepeatAtMost16MiB` repeated 216 kB of an upload and 267 kB of a download of 48 MiB.

**1M distinct objects** were loaded by [an import](import-uploads.md), without this workload beside them.

## 2 GiB on an idle machine

`scripts/measure-large-file.sh`, in seconds. `eb6fd39c` ran once, after the first run.

| | `d6a1da86` | `eb6fd39c` |
|---|---|---|
| One hash and one copy, before; after | 3.43, 3.23, 3.07; 5.52, 6.63, 3.65 | 3.24; 7.19 |
| `submit`; `lock --sync` of new content | 7.07, 5.65, 5.89; 4.55, 3.12, 3.17 | 22.5; 36.4 |
| `submit`; `lock --sync` of a 1% edit | 4.89, 4.84, 6.29; 4.48, 4.24, 4.14 | 41.5; 38.0 |
| Peak memory of `submit`; `lock --sync`, MiB | 38; 32 | 26; 2,049 |
| Stolen CPU time, % | 18.8, 1.0, 0.6 | 1.8 |

The manual divides by the faster reference. With the mean of both, every multiple is below 1.9.

## Scale `studio`

```sh
causal-bench assets --scale studio --packet-links bbr --loss 0.1 --gitea GITEA
causal-bench assets --scale studio --packet-links bbr --loss 0.1 --causald EB6FD39C/causald --git-causal EB6FD39C/git-causal
```

By arithmetic, each needs about 200 GB in `TMPDIR`: one version of all files is 9 GiB, which three replicas keep twice and each team's three clones twice, and the small objects take 18 GB.
`--asset-files 8 --large-asset-bytes 134217728 --small-objects 100000` should fit in 20 GB beside the repository, but is not the workload of the targets.

Loading 20,000 small objects took 32, 44 and 68 s at a load of 130 to 390, the 44 with 200 users in place of one. At those rates 1M take 30 to 60 minutes, and `--cache-dir` does not keep them.

An otherwise idle machine with 76 GB of free disk ran `--asset-files 32 --large-asset-bytes 536870912 --small-objects 100000`: 96 files with a mean of 24 MiB, and 30 clients.
**Only `eb6fd39c` finished**, in 14 minutes, with 0.1% of the CPU time stolen and no wrong answer.

| `eb6fd39c`, over the three kinds | `submit` | `lock --sync` | `git pull` | File server: PUT; GET |
|---|---|---|---|---|
| 4 to 32 MiB, times one hash and one copy | 44–54 | 98–146 | 35–66 | 1.0–1.5; 0.8–1.0 |
| 256 MiB and more | 19–33 | 14–20 | 6–10 | 1.0; 1.0 |
| Peak memory, MiB | 30 | 830 | | |

Its worst grant p99 was 6,357 ms during the edits, against 156 beside the file server, and the WAN carried 3,702 MiB.

| Attempt with 0.5.0 | End |
|---|---|
| With `--gitea` | Gitea did not start. `--packet-links` enters a user namespace without the user `nobody`, so its `chown` fails |
| Without it | Stopped by a timeout of 760 s, after under 2 minutes of the last phase, the single edits |
| With 20,000 commits, 1,200 branches and 20,000 small objects | Stopped by a timeout of 620 s, after 80 s of that phase |
| The same sizes at scale `small`, with proxies and Gitea | Stopped by a timeout of 300 s, in Gitea's phase |

The driver reports only at its end, so those runs gave no figures, and it is not known whether the last phase would have ended. In both runs at scale `studio`, the 96 edits under load took 85 s without a failed command.
The timeouts were a wrong guess: the 30 clones alone take 5 minutes, and fewer commits do not shorten that. Allow 30 minutes.
