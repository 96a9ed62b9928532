# One Raft group

## Problem

Locks are independent per file, which invites sharding. But a push moves refs and the heads of all its files atomically, and
the feed, backups and `verify` all need one order. The load to carry is about 8,000 commands a second (4,000 lock requests and
their releases, if all were granted), and ten times that later.

## Options

| Option | A grant | A push of N files | Other costs |
|---|---|---|---|
| One group | One round trip | The same, one entry | One leader and one apply goroutine bound the rate |
| Groups sharded by file | One round trip | A transaction across groups, so at least two rounds, with recovery of its coordinator | A feed cursor, a barrier and a disk check per group |
| A consensus register per key | Two rounds unless a proposer owns the key; proposers duel on hot files | A transaction across registers | No order for the feed or for backups |

Only the first was built. The others lose on the push by construction, so the question to measure was whether one group is
fast enough.

## Measurement

`BenchmarkLoopback`: three replicas in one process with 8 Go threads, mutual TLS, fsync on one shared disk, 308-byte commands and
a trivial state machine. Other jobs kept the 32-core machine at a load of 30 to 60. Median and range of five runs:

| Load | Commands/s | p50, ms | p99, ms | CPU per command, all replicas |
|---|---|---|---|---|
| One client per replica | 3,176 (2,178 to 3,290) | 0.90 | 3.8 (1.9 to 6.2) | 937 µs |
| Paced | 7,332 (7,233 to 7,455) | 0.98 | 4.6 (3.5 to 8.3) | 423 µs |
| 1,536 clients | 214,000 (175,000 to 324,000) | 5.3 | 24 (18 to 34) | 20 µs |

At a machine load of up to 180 the last row fell as low as 64,000. The cost is per message and per sync, not per command, so it
falls as batches grow. The log is not the limit at ten times the load.

## Two savings that were not kept

Each was measured alone against the same five runs.

| Change | Gain | Cost |
|---|---|---|
| Omit the commit notices that a voter can derive (4 of 11 messages per entry) | CPU per paced command 423 to 387 µs, with overlapping ranges | It must tell a notice from Raft's probe for lost entries |
| Hold batches at the leader while its log write runs | Saturated: 20 to 16 µs and 305,000 commands/s. Paced: none | p50 with one client 0.90 to 1.04 ms |

## Large commands

The first version encoded batches on the event loop. Under the race detector a 64 MiB command stalled the leader for 3 s, and its
followers reported no quorum. Callers now encode their own commands and the leader concatenates bytes. That did not remove the
stall: Raft clones every appended entry, and one 64 MiB copy into fresh memory took 51 to 233 ms here, and up to 2.3 s under the
race detector. Splitting commands across entries would remove it, but partial commands would then have to survive compaction and
snapshots. It was not built. Without the race detector, six 64 MiB commands on three replicas took 0.35 to 1.2 s each and caused no
election. The tests use 64 MiB on one replica and 5 MiB on three.
