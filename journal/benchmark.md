# The benchmark's driver

## Problem

The headline target leaves 10 ms above one trip, and the throughput target is 60,000 lock requests a second. The driver's own delays count
toward both, and it must check every answer as well. All figures here are from a shared 32-core virtual machine whose load average was between 30 and 130.

## Generating the repository

The generator keeps trees as immutable values that share subtrees, and emits each new version as a delta while it splices the entry in.
The same trees later give the driver a one-file thin pack and the expected position of a branch in a file's chain. Main's history is
sequential; the first commit's directories and the branches are written in parallel.

| Scale | Time | First pack | Peak memory |
|---|---|---|---|
| `small` | 0.3 to 0.5 s | | |
| `studio` | 17 to 26 s | | 3.4 GB |
| `10x`, on 8 threads | 138 s | 3.6 GB | 25 GB |

The first version named every delta base by id. Git names a base in the same pack by offset, and the server stores packs as it receives them,
so every tree read paid an index search per delta. With offsets the first `studio` push took 134 s instead of 150 s, in one run each.

## What "refused clients catch up and retry" means

A third of the requests hit 50 files, and nearly all of those are refused. If each pushed a catch-up commit, there would be ten times as many pushes as the
workload specifies. If each retried from the branch that has the head, clients that never edit would hold the hot files all the time and editors would starve.
So editors always catch up with a push, other clients catch up by switching branch, and on hot files the next arrival is the retry. At `studio`
that makes about 4,400 lock requests and 120 to 140 catch-up pushes a second for the scheduled 4,000 and 100.

## What failed

| Attempt | What happened | Now |
|---|---|---|
| Emulated links in the driver's process, and a fixed retry delay of 20 ms | In the first `studio` run the driver grew to 12 GB, the leader lost its quorum 18 s into the load, and the run had not ended after three minutes | The links run in a child process, and retries back off to 2 s |
| Up to 8,192 connections per replica | The driver hit its limit of 20,000 open files | 12,000 in all; further requests wait, and the wait counts as latency |
| Watchers through the public client, in the driver | It copies each event. Fresh pages cost 3 to 7 µs each on this machine; the driver reached 9.4 GB and was 397 ms late at p99 | No copy, each distinct event decoded once, in a child process. Without the copy and at the default GC target, the driver stayed at 4.1 GB. |
| A GC target of 300% | It was meant to avoid pauses, but it only made the heap fault in more fresh memory | The default |
| A merge of main into a stale branch with main's tree as the result | The server refused it, rightly: it deleted an asset that the branch had created | The merge keeps the branch's edits |
| A timeout of 30 s for every push | A 100,000-file push timed out and was repeated at each replica | Large pushes wait for an hour |
| `git commit -- PATH` in the stock client's cycle | 4.7 s at `studio`, all of it in the client | `git add`, then `git commit` |
| Reconnecting clones that page until no changes are left | Against a server that paged more slowly than the load added changes, the run never ended | A timeout that makes the run void |

## One driver, not one per office

Whether a refusal is right depends on requests in other offices. Separate drivers would have to split the files, which removes contention
between offices, or merge records across unsynchronized clocks. One driver with a fast link to each replica needs neither.

## etcd

etcd 3.6 needs raft 3.6 and the product needs 3.7, so `bench/peers` imports none of the server's packages and runs `causal-bench` as a program.
An etcd member advertises one address to all its peers, so a small router reads the sender's `X-PeerURLs` header to choose the link for each connection.
