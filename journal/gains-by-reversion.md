# What single changes gain

## Problem

Several speed changes had only been measured together, or not at all. Under `mixed`, runs of one build differ by more than any of them gains.

## Method

`a27d4f07` alternated with itself with one change reverted, on a 32-core virtual machine at a load of 100 to 210. Each measurement isolates the mechanism that its change addresses.
**None shows an effect on the grant's p99 under `mixed`.** Simulated times, counts and bytes hardly depend on the load. CPU times and real latencies do.
Except for `BenchmarkLocks`, the drivers were temporary tests on the packages' own fixtures, and are not in the repository.

## In simulated time

The link has 1 Gbit/s and a delay of 40 ms each way. The simulations are deterministic and charge no CPU time.

**Raft's streams keep their first repeats (`53accff2`).** The log sends 2,000 messages a second for 10 s beside another urgent connection, with ten seeds.

| The other connection sends | Loss, % | Log messages over 10 ms late, %: reverted | With the change | The other's mean extra delay, ms: reverted | With the change |
|---|---|---|---|---|---|
| 700 KiB once a second | 0.1 | 0 | 0 | 48 | 50 |
| 120 KiB every 10 ms | 0.1 | 0.76 | 0 | 20 | 21 |
| The same | 0.5 | 4.4 | 0.43 | 62 | 62 |

So it gains only while other urgent traffic stays above the 8 MB/s of repeats. How often that happens under `mixed` was not counted.
The flow that sends first in a step of the simulation takes the repeats first, so half of the seeds had each order. With the log always first, the last row is 0.43 and 0.17.
The change's test had that order, and passed with the change reverted. It now has the other, and then fails with a p99 of 87 ms against its limit of 15.

**Bulk commands are repeated (`95bedb0c`).** 700 kB are written at once and cross one link with 0.1% loss, ten times for each of 30 seeds. Each cell is reverted, then with the change.

| | Mean, ms | p90, ms | Took over 110 ms, of 300 | Cost: repeated kB for each |
|---|---|---|---|---|
| Beside the log | 97, 82 | 156, 159 | 139, 95 | 270 |
| Also beside a transfer of 24 MiB | 98, 84 | 160, 163 | 133, 105 | 140 |

It gains 15 ms on average, and a third of the commands still wait for a retransmission. No message of the log was over 10 ms late. The product paces a command's pieces, which this leaves out.

**Batches of a large change follow after 20 ms (`24932f58`).** The release of 20,000 files reaches one watcher 283 ms after its apply, against 1,003 ms with 100 ms between batches.
That is the feed's pauses alone, without links or fan-out.

## In counts, bytes and CPU time

| Change | Workload | Reverted | With the change |
|---|---|---|---|
| Usage is read without a mutex (`3dab7d0a`) | `BenchmarkLocks`, 30,000 pairs on 4 processors, with a block profile | The apply blocked on it 10, 9 and 13 times, for 0.2, 2.0 and 0.6 ms in all. 361, 411 and 340 µs of CPU time for a pair | Never. 392, 333 and 340 µs |
| The heap is populated by the allocation rate (`92392943`) | Only the server's heap settings, with a limit of 8 GiB and 300 MiB live. Resident MiB after 10 idle seconds | 2,364, 2,364, 2,362 | 316, 315, 1,232 |
| | The same after allocating 100 MB/s | 3,325, 3,311, 3,325 | 1,757, 1,740, 1,735 |
| Coalesced reads (`2e662278`) | 128 MiB in 2 s over UDP on loopback, beside 500 echoes a second. Both ends together | 117,000 reads. 0.82, 0.81, 0.92, 0.90 and 0.89 s of CPU time | 6,800 reads. 0.66, 0.61, 0.65, 0.67 and 0.62 s |
| A push checks each branch against its own commits (`7f17830a`) | One push of 1,000 branches with a commit each, at one replica | 247, 248 and 248 MB. 1.40, 0.96 and 1.04 s of CPU time | 40, 39 and 40 MB. 0.24, 0.14 and 0.17 s |
| One search for a complete tip at a time (`35a6638c`) | 64 concurrent calls on 2 processors, 2,000 commits after the last served tip, without LFS objects | 88, 67 and 64 MB. 3.0, 2.5 and 2.4 s of CPU time | 13, 3 and 9 MB. 0.13, 0.09 and 0.10 s |
| One batch for all merges (`6a670703`) | `BenchmarkLocks`, kB for a pair | 34.8, 33.6, 34.8 | 32.5, 32.6, 32.4 |
| Scans without a copy (`6a670703`) | The same | 33.6, 32.7, 32.5 | The same runs |
| No slot for an untracked read (`6a670703`) | The same | 33.3, 32.4, 32.3 | The same runs |

The mutex cost almost nothing in this benchmark, which has 64 clients on 4 processors. The wait of 121 ms in 3 s that a trace of a whole cluster had shown was not reproduced.
The last two rows show no gain: those bytes vary by 1 kB with the load. It has no watches, which scan, and no large push, which reads many keys once.
Populating by the rate saves memory, not time. Whether requests now touch more new pages was not measured, and the one idle run with 1,232 MiB was not traced.

## No gain shown

These two address latencies, which this load disturbs. Five alternating runs each:

| Change | Workload | Reverted | With the change |
|---|---|---|---|
| A socket for urgent datagrams (`2e662278`) | p99 of the echoes above, ms | 13.5, 10.6, 13.5, 9.2, 2.7 | 9.4, 14.0, 9.7, 4.9, 7.6 |
| Objects reach the device in pieces (`4bdb5d55`) | p99 of about 850 syncs of 4 KiB, beside ten uploads of 24 MiB at 1 Gbit/s, ms | 3.9, 8.1, 3.3, 4.2, 4.4 | 15.3, 6.0, 3.9, 3.5, 4.6 |

Both stay, on weak evidence. Other processes used the same cores and disk, so these runs cannot exclude a gain of 1 ms. [The stages on an idle machine](grant-path.md#options) suggested one of that size, together with other changes.

## Still without a figure of their own

- The pool of cores that halves in a burst ([overload](overload.md#three-mechanisms)).
- Scans without a copy under watches, and untracked reads without a slot in a large push.
- The three changes to idle read and cache replicas, measured [only together](many-cache-replicas.md).
- The shared search for an LFS object's copies ([one fetch](single-fetch.md)).
- The times of [the changes to `submit`](submit-in-process.md), which have only counts of processes and scans.
