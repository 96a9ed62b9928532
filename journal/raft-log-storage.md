# Storage of the Raft log

## Problem

Every grant waits for a sync at the leader and at one follower, so the tail of a sync is in the tail of a grant. Recovery must also
tell a torn last write, which is harmless, from lost durable data, after which the replica must not vote.

## Options

1. **Pebble**, one key per entry, with range deletions for compaction. Commit `2e7725b` has it, and `398ddbb` removed it.
2. **Segments reserved with `fallocate`**, one checksummed record per sync.
3. **Segments filled with zeros** 1 MiB ahead of the records, in the same write and sync as a record (`9c28a47`).

`BenchmarkAppend`, 4,000 synced appends on ext4, three alternating runs, while other jobs used the disk. Milliseconds:

| | 1.2 KB, p50 | 1.2 KB, p99 | 38 KB, p50 | 38 KB, p99 |
|---|---|---|---|---|
| Pebble | 0.52, 0.36, 0.77 | 4.3, 2.7, 6.3 | 0.91, 0.75, 0.87 | 6.6, 5.7, 6.2 |
| `fallocate` | 0.35, 0.32, 0.55 | 2.7, 4.4, 9.0 | 0.42, 0.62, 0.61 | 3.9, 9.6, 5.5 |
| Zero fill | 0.31, 0.19, 0.18 | 1.0, 0.9, 0.9 | 0.40, 0.20, 0.37 | 4.4, 3.1, 5.0 |

Whole commits on three replicas (`BenchmarkLoopback`), median of five alternating runs:

| | One client, p50 | About 7,000/s, p50 | About 7,000/s, p99 (range) | Saturated, commands/s (range) |
|---|---|---|---|---|
| Pebble | 1.25 | 1.99 | 11.7 (3.8 to 115) | 205,000 (112,000 to 273,000) |
| `fallocate` | 1.08 | 1.35 | 13.0 (5.7 to 116) | 251,000 (109,000 to 270,000) |
| Zero fill | 0.90 | 0.98 | 4.6 (3.5 to 8.3) | 214,000 (175,000 to 324,000) |

An earlier set of three runs, while the machine's load rose to 180, showed no order among the three.

## Decision

Zero-filled segments. The wrong guess was that `fallocate` would be enough: its tail was no better than Pebble's. Each append still
changes the file's size, so its sync commits the file system's journal. An overwrite does not. The fill writes every byte twice, and
with 38 KB records one sync in 27 includes it, which is why that p99 gains little. Throughput does not separate the options.

## Spare files

Each fill of 1 MiB and each deletion of a segment still waited for a journal commit, inside `Append`. Now a goroutine fills the next segment once the last is half full,
and another deletes old ones. Without a finished spare file, as on a full disk, the fill in steps remains. A new segment still needs one sync of the directory.

| `BenchmarkAppend`, 38 KB, three alternating runs on a busy disk, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Fill in steps | 0.39, 0.36, 0.35 | 2.7, 2.3, 6.8 | 6.8, 7.3, 15.4 |
| Spare file | 0.34, 0.37, 0.33 | 1.6, 1.7, 1.9 | 3.6, 3.8, 4.3 |

It costs 16 MiB of disk. Reusing old segments was not tried: it would keep their inode, by which a copy is detected.

## Torn or corrupt

A record is written only after the previous one is durable, and starts with its segment's random salt. So the salt anywhere after a
damaged record proves that the damaged one was durable. No payload can imitate it. A segment's header holds the length of its
predecessor, which exposes a truncated or missing file. Damage to the very last record looks like a torn write; the peers' write
counts cover that case ([disk-rejoin.md](disk-rejoin.md)).

The log is never read after startup. All entries stay in memory until compaction, which keeps I/O out of the core and so lets the
simulation run it unchanged. The price is 32 to 64 MiB normally and up to 544 MiB while a member is away or catches up
([lagging-replicas.md](lagging-replicas.md)).
