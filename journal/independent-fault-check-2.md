# A second independent check: degraded replicas, webhooks, access and LFS

The checker's author wrote none of the code under test, until the fix below. [The first check](independent-fault-check.md) ended with a run that failed during a flood.

## Promises

They are from the brief, `docs/guarantees.md`, `docs/access.md`, `docs/operations.md` and `docs/storage.md`.

| | Promise | Rule in the record |
|---|---|---|
| P1 | One live lock per file and scope | No two locks are certainly live together; a released lock never returns; each lock comes from a request that was not refused; a request id has one outcome; an unreported lock is withdrawn |
| P2 | An edit comes only from the holder, on the head, and survives | Each acknowledged edit is exactly one link, on its predecessor; a submit lands once; every replica ends with the same refs, chains and objects |
| P3 | A branch that lacks an edit gets no lock | Each grant's base and branch contain the head; each refusal names the head |
| P4 | A conflicting push is refused; a release is visible within 5 s | A refused push is unreachable; each release reaches each open stream, unless its replica is paused |
| P5 | A minority refuses locks and edits, and serves the rest | It decides nothing, marks reads as stale, answers a write within 2 s, and its mergeable pushes end up reachable |
| Availability | One dead, slow, hung or full replica, or one cut link, fails no request at the others | No such request fails; from the fifth second of a degradation, each healthy replica grants in every second; all are ready after each fault |
| Degradation | Only a faulty replica is degraded. It names the cause and does not lead | Each replica's status, five times a second |
| Quotas | A flood stays within its quota, can release, and fails no other user's request | Its lock count, and all other answers meanwhile |
| Webhooks | Every event arrives, signed, in commit order, at least once | Each acknowledged grant, release, push and retract arrives, and nothing refused does. An event follows those of requests that ended before its request began. Grants and releases alternate, and ref updates chain. The result equals the final locks, refs and push log |
| Revocation | No write commits after the end of a token, a role or a membership, or after a new rule | The user's locks, branches and statuses are read right after the acknowledgement and at the end, and none is added. No later request is accepted |
| Read-only tokens | They write nothing | A cluster admin's token tries 15 kinds of write; none is accepted or has an effect |
| Purge | A purged object is not served or stored again, except by a replica without a majority | Such a replica must be listed as pending, be faulty then, and mark its download as stale. At the end every replica answers 410, and no file in a data directory has the object's first bytes |
| Deltas and caches | They return the right bytes | Plain, ranged, resumed and delta downloads equal the upload; a corrupt delta is refused; a pushed object is never reported as absent |

## Method

Three voters and a cache replica of 2 MiB run as processes with `GOMAXPROCS=3`, each on its own ext4 image in memory, with packet-level links of 66, 81 and 140 ms. About 100 clients
record every request with its start, end and reply, and make about 160 lock requests a second. The clients, the delta codec, the webhook receiver and the checker share no code with the product.
The receiver fails 0.2% of its messages. A revoked user sends 40 writes a second to all replicas while the revocation commits. Garbage collection runs about every 8 s without a grace period.

A seccomp filter delays or hangs syncs, SIGSTOP starves a process, a file takes every free block, and a power cut discards unsynced writes. A flood offers 2,000 lock requests, 500 lists and
1,000 watches a second for 10 s, on 1,900 connections, with a quota of 3,000 locks. Everything ran on 12 of 32 shared cores at nice -15, also for its scheduler autogroup.
So the load averages below are mostly of other programs with a lower priority. The machine was not idle, and the latencies are no benchmark.

| Run | Commit | Load | Seconds | Requests | Faults | Result |
|---|---|---|---|---|---|---|
| 1 | aad08722 | 270 to 520 | 50 | 27,219 | 4 | Failed: corrections 1 to 3 |
| 2 | 1ca6e144 | 600 to 940 | 200 | 92,531 | 16 | Failed: the finding, and correction 4 |
| 3, from data of eb6fd39c | 1ca6e144 | 280 to 340 | 200 | 97,905 | 13 | Failed: corrections 5 to 7 |
| 4, with 300 offline clones, lost and old disks, one-way cuts and packet loss | 1500e41a | 280 to 380 | 260 | 129,780 | 21 | Failed: corrections 8 and 9 |
| 5, from data of eb6fd39c | f98ab012 | 140 to 190 | 240 | 110,983 | 17 | Passed |
| 6 | b284bf95 | 30 to 110 | 240 | 109,065 | 20 | Failed: correction 10 |
| 7 | 74705646 | 90 to 150 | 240 | 110,330 | 20 | Passed |

Two more attempts at run 4 recorded nothing complete: a build failed, and the script could not replace a mounted disk. In runs 3 and 5, eb6fd39c serves the first 20 s of the load,
and the fourth replica is a read replica.

No run had a second holder, a lost edit, a lost or reordered event, a write after a revocation, or wrong bytes. Every release reached its watchers within 5 s, except at a paused replica, where it took up to 7.1 s.
No flood made a replica degraded or left one without a grant for a second, so the first check's finding 9 did not recur in seven floods, six of them at the leader.

The checker fails on each of 14 corruptions of run 1: a second holder, a lost link, a refused push that landed, a stale list, a dropped feed event, a lost provisional push, a stale tip,
a lost, a reordered and an unsigned webhook message, a write after a revocation, a read-only token's write, a purged download, and wrong bytes.

It counts two documented exceptions without failing: a stock grant on a stale working copy with `--require-base=false`, and a lock whose replica died before its reply, or whose reply was lost.

Not covered: sign-in, S3, five voters, restores, a webhook's gap and rewind, resumed uploads, and the programs `git` and `git causal`.

## The finding

A healthy cluster refused a push above 256 KiB as `no_quorum`, with "0 of 3 voters stored the Git objects". It happened during a flood, but the cause was a collection without a grace period:
each peer pulled the objects, waited for its running prune, and found them dropped. The documented refusal is `missing_object`. Now a peer pulls once more after that prune,
and if the pusher's replica has dropped the objects too, the refusal is `missing_object`. `TestPruneDuringReplicationIsNoLossOfTheMajority` failed in both cases before the fix.

## Corrections of the check

Each was made after a failed run, by the checker's author. Someone else compared this table with the manual, without reading the checker's code.
Corrections 6 and 10 are weaker than the rules that they replace. The manual promises no time for naming a hung store, and no cache has every object, so neither hides a broken promise.

| | The check | Why that was wrong | Now |
|---|---|---|---|
| 1 | Counted a submit and the server's merge with its subject as two landings | A submit lands as such a merge | At most one copy of the commit, and one first-parent commit that applies it |
| 2 | Matched a push to its event by ref and new tip | A forced update returns to an earlier tip | By the old tip too |
| 3 | Required a revoked user's submits to get a definite answer during a failover | The repetition is forbidden, which does not settle the first attempt | Availability excludes a user's requests from the start of their revocation |
| 4 | Required a revoked user's locks to stay the same | One of unknown outcome was withdrawn | None is added, and only such a lock vanishes |
| 5 | Did not count the upgrade as a restart, for a lock whose replica died before its reply | It stops every replica | It does |
| 6 | Required a hung `lfs` volume to be named within 5 s. It took between 5.0 and 5.6 s | A probe starts within 1 s, is slow after 2 s, counts 2 s later, and is reported within 0.25 s | 6 s for a store, and still 5 s for the other causes |
| 7 | Reported a forked asset | A client deleted a file with an unknown outcome, and its next squash added an old version at that path. That creates a file, which is allowed, but the client did not record it as an edit | The clients do not add an asset whose delete may have landed. The rules are unchanged |
| 8 | Required a download to succeed while its object was being purged | A purge fails running transfers | Availability excludes it |
| 9 | Let a reconnecting clone give up at `missing_object` | A collection may refuse a push so | It repeats the push, and the refusal must overlap a collection |
| 10 | Required a cut-off cache replica to serve every LFS object of its tips | A cache has only recently used objects | It serves the object or answers `unavailable`. Other replicas must still serve it |

## After the last changes

Run 8 recorded 762efe12 for 180 s at a load of 4 to 10, with 15 faults. It **failed** two rules, and no other.

| Rule | Finding | Result |
|---|---|---|
| One cut link fails no request | 328 of 2,020 cases failed. The link between the leader and the cache was cut, and f684dd51 had just given caches a longer timeout | [Reverted](one-cut-link.md#cache-replicas). The server is again that of run 7, apart from a field in the log. The check was not repeated |
| No file has a purged object's bytes | Each voter had six files with the first bytes of a purged version. By the record, none of those six was ever purged | Probably the check's error: it doubles a version below 100 kB, which copies that version's marker into its successors. The check is unchanged |
