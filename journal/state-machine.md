# The state machine has one command

## Problem

Locks, pushes, retracts, scopes and accounts all change replicated state. Apply runs on one goroutine on every replica,
so whatever it does bounds throughput, and any difference between two releases' apply code splits the replicas.

## Options

| Option | For | Against |
|---|---|---|
| One typed command per use case, rules checked in apply | No retries | Apply needs Git objects, which arrive asynchronously; every feature changes apply |
| Typed commands with expected versions | Small entries | The read set is written twice, in the evaluator and in apply |
| One generic command: expected versions and writes | Apply never changes; reading a key puts it in the read set | Entries hold whole records; a conflict costs another trip |

The third was built, and the first two were rejected on these arguments without a measurement. Submit batches, imports
and wait queues were later added without touching apply.

## What the generic command needed

- **No range conditions.** The clash of refs `a` and `a/b` needs "nothing below `a/`". Creating `a/b` instead rewrites a
  marker for `a`, and creating `a` requires that marker.
- **Link 0 races with the trunk.** Link 0 is read from the trunk's tip, which must stay out of a lock's read set. A lock on
  an absent path and a push that creates it as text could both commit, and the trunk would be off its own chain. A
  trunk push now rewrites one of 4,096 markers per scope, chosen by the file key's hash, and a first record requires it.
- **Comparing without reading.** Reading each expected version from Pebble would put a point read per condition on the
  apply goroutine. A command carries the sequence number at which it was evaluated, and apply keeps the last few
  [overlays](state-overlay.md) of writes. A key outside them cannot have changed since a sequence inside their window.
  A property test runs one replica on that path and one on Pebble.
- **"Has this user fetched since the edit?"** was planned as soft state gossiped between replicas. A fetch already waits
  for a read barrier, and a write costs the same trip, so the fetch commits a marker instead, and only if a link was
  added since the user's last one. The answer is then exact at every replica and survives restarts.

## Wrong guesses

- `Ingest` was assumed to be durable when it returns. If the table overlaps the memtable, Pebble queues it behind the
  memtable and records it in the write-ahead log, which is disabled here. A crash right after installing a snapshot came
  back with an empty state. The crash test on Pebble's in-memory file system found it on its first run;
  `DisableIngestAsFlushable` fixes it.
- Protobuf was the first choice for records. Its strings must be UTF-8 and Git paths need not be, so every name would
  have been a byte slice converted at each use. CBOR with numbered fields encodes the Go structs directly.
- **The wait queue needs no place in a grant's read set**, because it concerns only fairness. A replica that had not yet applied a join granted the lock
  to a later user, after the waiter had been told that it was her turn. With office round trips, the fault test's new check found that in 11 of 166 cases,
  without any fault. Every grant now compares the queue's version too. In three alternating runs of `dee9d21` and `1d05a59`, which differ in other fixes
  as well, the headline figure was 93 to 98 and 94 to 98 ms, and the median time to lock 10,000 files rose from 413 to 490 ms.
