# Overload

## Problem

Each class of request had one concurrency limit, and nothing else. One user's stalled requests filled a class: 2 shallow clones,
8 large batches, 600 uploads or 1,024 pushes. Nothing bounded memory: a 20 KB push that adds 200,000 files took 1.25 GB, and
sixteen took over 7 GB. Go has no priorities, so that work also delayed locks and Raft.

## Options

These were weighed by reasoning, and only the last of each table was built.

| Cores | Why not |
|---|---|
| A core for the whole request | A slow client or a round trip holds it. |
| A semaphore around computation | Nothing preempts a holder, so a few 3 s pushes delay every one-file push by 3 s. A holder that waits for a mutex of a request that waits for a core is a deadlock. |
| Yield at every `ctx.Err()` | Some of those calls hold shared mutexes. |
| A core counts against other users for 25 ms, and against its own user until it is freed | Chosen. Long work of many users can exceed the budget's cores; the memory classes bound how much of it there is. |

| Memory | Why not |
|---|---|
| Estimate from the pack's size | Trees that repeat a subtree make it wrong by a factor of 60,000. |
| One weighted semaphore | A request learns its size in steps, so two that each hold some wait for each other. In order of arrival a large waiter blocks small ones, and otherwise it starves. |
| Size classes with their own slots; a request only moves up | Chosen. It wastes up to 8 times the memory within a class. A long diff is counted before it is visited, which costs a second walk. |

The 6 KiB per changed file come from the 1.25 GB above. The 4 KiB per JSON value are an estimate.

Four such pushes at once, with another user locking every 20 ms; one run each, on 6 cores per replica at a load average near 80. The
later code also has staged commands, which share the credit for the locks.

| | Peak resident memory | Slowest lock | Failed locks | Failed pushes | All four |
|---|---|---|---|---|---|
| Before | 4.1 GB | 18 s | 156 | 2 | 66 s |
| After | 1.5 GB | 0.18 s | 0 | 0 | 72 s |

## Small uploads

git-lfs keeps 8 uploads in flight, and each waited for a majority: 8 objects per round trip, whatever the bandwidth.

| Option | Result |
|---|---|
| Acknowledge every upload after the local sync | Still two syncs per object in each of 8 connections, and the push of one file gains a trip. Not built. |
| Acknowledge the small objects of large batches from memory, and store and forward them in groups | Chosen. |

A group records no confirmation. The push asks every store as it does for an upload through another replica, and that `Stat` syncs
each directory once. So the argument for durability did not change, and the forwarding is only a prefetch. One thing had to change:
a search gave the last replica 1 s after a majority had answered, and that replica may now have the only copy.

The quota is in memory and per replica. Replicating it would put a command on each upload. An import brings tens of terabytes before its
first push, so no quota that protects a disk admits one; admins are exempt instead.

## Replay

Each provisional push was replayed with a barrier, a command and a directory sync, and every new branch waited for all of them. Each
provisional push also checked all earlier ones again. Now a batch shares the three, and the plans of earlier pushes are kept while the state does not change.

The first batches also took packs that are too large for the log, and replicated them one after another before one commit. The crash test showed
it by finishing in one step. Such a pack now ends its batch.

A batch is one compare-and-swap from the office's own replica. If other offices move its branch more often than once per round trip, it keeps
conflicting, as a single push did. Each conflict halves the batch; sending it through the leader's sequencer would end that, and is not built.

## Figures

`BenchmarkPushSmallFiles` and `BenchmarkReplay`, with links of 66, 81 and 140 ms. "Before" is one run on a machine with a load average near 80, so only
its times that are made of round trips compare well. "After" is on an idle 32-core machine, three runs of the first and two of the second.

| | Before | After |
|---|---|---|
| `git push` of 10,000 LFS files of 2 KiB | 107 s | 6.2 to 6.4 s |
| Replay of 1,000 pushes onto a moved `main` | 171 s | 1.3 s |
| Push of an unrelated new branch meanwhile | 171 s | 0.36 s |
| `git push` while cut off: first 50; last 50 of 1,000 | 65; 129 ms | 38 to 41; 42 to 45 ms |

The replay's floor is two trips per batch, 0.3 s for two batches, plus 1,000 merges. The target for the small files was 5 s. Their floor is git-lfs's own
time plus three trips. The time was not divided between the client, 30,000 file syncs on one disk, and the push.

## Bulk work in a burst

The budget gave bulk work the same cores in a burst of locks as on an idle replica. Now it takes turns while the process uses 80% of its cores and locks arrive.

| Signal | Why not |
|---|---|
| Go's scheduling latency | With more processors than cores, the queue is the kernel's. It would also throttle on any busy test machine. |
| The time that a request has held its core | Under overload that is mostly waiting, so one-file pushes would count as bulk. Bulk is counted in files instead. |
| The process's CPU time, and a recent lock | Chosen. It does not see other processes on the same cores. |

Its gain is not measured. One run of `mixed` with it, at a load average of 84, had a grant p99 of 1.1 s at c, a bulk upload of 22 s and a bulk push of 10.6 s.
Runs of nearby builds without it had 0.8 to 1.3 s, 10 to 16 s and 4 to 20 s. So it probably slows the bulk upload, and the noise hides whether locks gain.

## Three mechanisms

Requests passed gates, a budget of cores, memory classes, a throttle of bulk steps, and two gates around the encoding of lists. The throttle above never had a measured gain,
and the encoding gates did what the budget does. What remains is the gates with each user's share and pacing, the memory classes, and one pool of cores. The pool halves on the
throttle's signal, and long evaluations wait for a new turn in it. Small uploads, pages and clones no longer have a rate under overload; their gates bound them.

Nothing had bounded lock requests short of 32,768. Go's run queue has no priorities, so each hand-off of the apply and the feed waited behind all of them. They now have their own gate.
The runs are `causal-bench mixed --scale small --cores 1 --lock-rate 5000 --watchers 300`, about twice what those cores serve, on a 32-core machine at a load of 94 to 164.
All are void as benchmarks, because clients never started; none had a wrong answer. The first lasted 12 s and the others 8 s.

| Build | Slots per core | A release at the watchers, from its reply: p99; longest, s |
|---|---|---|
| `cf0b6045` | 32,768 in all | 4.1; 8.8, and 6.8; 13.9 |
| The smaller pool and a gate | 1,024 | 3.7; 7.5 |
| The same, which was chosen | 256 | 0.9; 2.4 |

Those are single runs, and the pool was not measured by itself. The first guess, 1,024, was a third of a second of work, and a release passes the run queue about ten times.
From the send, p99 is 15 to 19 s in all of them: a release waits in the driver for one of the connections that its lock requests fill.
