# The CPU time of a lock request, and three targets under failures

## Problem

`saturate` sustained 17,400 to 18,800 lock requests/s against a target of 50,000, and `mixed` took 4.0 to 4.3 cores against 2.5.
Two targets of [the flood](quotas.md#pacing) and [the starved leader](degraded-replicas.md#on-an-idle-machine) were missed, and neither had been profiled.

Every run here shared a 32-core virtual machine at a load of 160 to 850. So no latency below proves a target, and CPU times vary by a fifth between runs of one build.

## The rate

**No regression is visible in the cost.** The 17,400 to 18,800 were measured at scale `studio` after a run of `mixed`, and the 20,100 to 28,400 of an earlier build at `small`.
`crunch --rtt none --lock-rate 2500` without pushes, fetches, lists or watchers gives, for all three replicas together and each lock request with its share of the releases:

| Build | CPU, µs | Allocated, KB |
|---|---|---|
| `eb6fd39c`, two runs | 974, 815 | 69, 54 |
| `580ea5d0`, five runs | 1,115, 917, 1,210, 637, 1,026 | 60, 56, 62, 59, 56 |

The CPU time falls as the machine gets busier, because batches grow. So these runs would hide a change of a fifth. `saturate` was not compared between the two.

**The search ends at a stall, before the cores are used up.** One run on an idle machine, at `studio` and before the changes below, ended at 15,675 requests/s. Each replica used 3.7 to 3.9 of its 8 cores, and the driver 3.7.

| Offered rate | 8,000 | 12,000 | 14,000 | 15,000 | 16,000 |
|---|---|---|---|---|---|
| p99, ms | 12.8 | 11.2 | 47 | 12.4 | 75 |
| The driver's lateness at p99, ms | 0.9 | 1.3 | 13 | 1.9 | 21 |

The driver was late in the same steps, so the stall is not the server's alone. Its cause was not found.

**The cost would miss the target too.** That run took 242 µs at each replica for each request of the cluster, and 50,000 a second allow 160.
The roofline is about 66 µs. A request comes with 0.68 releases, so `net/http` takes 57 µs and the evaluation 10, at one replica of three. Pebble takes 44 at each.

The profile is flat. These are shares of all three replicas in one run at 2,800 requests/s, and they overlap:

| System calls | The scheduler | Peers' streams | Evaluation | The chain rule in it | The allocator | The apply |
|---|---|---|---|---|---|---|
| 14% | 13% | 16% | 17% | 6% | 9% | 5% |

`mixed` at a fifth of its rates, with 250,000 files and all 1,800 watchers, is flat too. At replica c, lock requests take 16%, watches 14%, populating the heap 10%, and fetches, repacks and pushes 4 to 6% each.

## Changes

| Change | Gain by itself |
|---|---|
| Every request for a held file was proposed as a grant that expects the release, and nearly all of them conflicted. A user now has one such command in flight for each file. If every voter is within 5 ms, a replica has one in all | Flood below, CPU seconds of both followers: 8.1, 4.7, 4.2 and 7.2, then 7.0, 3.6, 4.1 and 5.4. `crunch`, bytes to a follower for each grant: 1,329, 1,437 and 1,268, then 1,429, 1,192 and 1,038. The first two runs after and the second before were overloaded, which adds refusals |
| A follower restores an entry's omitted batches with one allocation | That function allocated 69 MB at one follower, of 866, and then 27. One run each, and the row above had removed up to a fifth of the entries' bytes |
| No refusal is built and discarded for a request without `reserved_paths` | 240 of 34,190 bytes for a lock and its release in `BenchmarkLocks`, by the heap profile |

Together, three alternating runs allocated 62, 59 and 56 KB for each request before, and 54, 55 and 51 after. Their CPU times were 1,210, 637 and 1,026 µs, and 701, 843 and 1,021, which shows no gain.
So neither 50,000 requests/s nor 2.5 cores is reached.

| Option | Result |
|---|---|
| Never expect a release between close voters | Built first. Bytes for each grant fell from 1,294 and 1,302 to 989 and 984. Dropped, because the fault tests have no link delay, and would no longer cover the path that offices use |
| A limit for each file instead of each user and file | Not built. One script would cost a second trip for everyone else who wants that file |
| Profile-guided optimization | It builds in 9.5 minutes of CPU time. Its gain was not measured, so it is not used |
| Fewer copies of a command | Not built. The proposer and Raft copy it four times, which is 14% of `BenchmarkLocks`' bytes |
| One deadline for a lock request instead of two contexts | Not built. Contexts and their timers are 6% of those bytes |

## The flood of requests for a held file

The method is that of [the quotas](quotas.md#pacing), with a profile of the flooded replica and the start time of each slow grant.

In the first two runs, the six slowest grants in the flooded office all began in the flood's first second. In the six later, noisier runs, two to four of the six did. In that second its 4,000 connections open, within 0.2 s.
The replica uses 0.9 to 1.6 CPU seconds in the first 1.5 s, and 0.5 to 0.7 a second afterwards. The other users open a connection for each request, so they probably wait behind the flood's.
One run had a collection in that second, and grants of 1.6 s. A connection has no user until its first request is read, so no quota can delay that work.
A limit for each source address was not built, because it would delay everyone behind a load balancer.

Grant p99 in the flooded office was 131, 559, 309 and 275 ms before the changes, and 428, 504, 1,613 and 205 after. Without the flood it was 79 to 248 ms.
So the target is not shown to be met, and the first second is not fixed.

## The starved leader

Replica b has syncs of 3 s for 9 s and recovers. Then the leader a is starved as in [the earlier runs](degraded-replicas.md#on-an-idle-machine). There were two causes.

| Cause | Change |
|---|---|
| b's clone avoided b for 30 s after it had recovered, and so started at the starved a | A clone that has the marker first waits 25 ms for its own replica's `/healthz` |
| a was too starved to say that it is degraded, so its clone wrote no marker. Each command waited 3 s for the probes | An attempt that the probes end also writes the marker |

Cells are the p50 / maximum of `git causal lock` in ms, over 11 s from 5 s after the fault began, with the number of commands.

| Build | a | b | c | Load |
|---|---|---|---|---|
| Before | 3,287 (1) | 3,354 (1) | 279 / 503 (7) | 441 |
| The first change | 3,273 (1) | 197 / 226 (8) | 208 (1) | 612 |
| Both | 302 / 515 (7) | 283 / 579 (7) | 261 / 298 (7) | 851 |
| Both | 284 / 333 (8) | 258 / 308 (7) | 270 / 318 (7) | 329 |
| Both | 228 / 285 (8) | 201 / 230 (8) | 195 / 213 (8) | 383 |

The waits of seconds are gone. The target of 240 ms needs an idle machine to judge: without a fault, these runs had medians of 116 to 258 ms and maxima of 144 to 632.
The single command in c was not traced. The first command at a silent replica still takes 3.2 s, and so does one in every 30 s.

## Failover

`failover` now counts the submits without a definite answer. These are three runs at scale `small` with 60 pushes/s and 30 clones, and none had a wrong answer.

| Submits | Answered as unknown | Provisional | Lost their connection to the killed replica | Grant p99 over 10 s, ms | Last view, s |
|---|---|---|---|---|---|
| 453, 363, 366 | 0, 0, 0 | 0, 0, 0 | 3, 0, 2 | 680, 815, 510 | 1.0, 1.1, 0.7 |

No server can answer on a lost connection. The client repeats such a submit at the next replica, which adds nothing if it has landed.
The election was left alone. It already starts at the disconnect and assumes the loser's pre-vote, and its three trips of 140 ms leave 80 ms of the target.

## Both targets on a quiet machine

Three runs each of a49b2640, at a load of 9 to 15 on 32 cores. A compilation ran beside the third flood and the starved runs. No older build alternated with them. One more flood run was cut by a time limit before it had a result.

| Run | Flood of a held file: grant p99 in a; b; c, ms (96; 96; 111) | Its slowest grants began at | Starved a: `git causal lock` p50 / maximum in a; b; c, ms (240) |
|---|---|---|---|
| 1 | 141; 78; 120 | 5.2 and 5.3 s | 202 / 203; 175 / 180; 175 / 184 |
| 2 | 75; 75; 91 | | 203 / 211; 174 / 175; 175 / 183 |
| 3 | 150; 103; 124 | 0.1 to 0.3 s | 203 / 209; 174 / 178; 175 / 182 |

The starved leader meets its target. The flood does not, and its first second is not the only cause: the stall at 5.2 s of run 1 was not traced.
A p99 here is the second slowest of 119 grants.
