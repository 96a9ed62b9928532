# The cost of a lock, from the socket to the state

## Problem

In `mixed` at `studio`, the busiest replica spent 17% of its CPU in `Service.Lock`, 9% in `View.load` (Pebble point reads, mostly of absent
records) and 7% in merges and compactions. A lock and its release cost about 0.35 ms, and each file of a batch 30 to 110 µs.

## Roofline

A pair is two HTTP requests, and `net/http` answers 29,600 a second on one core: 68 µs. It writes about eight keys, and Pebble takes
125,000 a second in batches: 64 µs, on every replica. Evaluation needs some twenty hash probes and two tree lookups, about 10 µs.
So this design cannot go below 140 µs for a pair on one replica, and half of that is Pebble.

`BenchmarkLocks` (`internal/server`) runs one replica behind a socket. Its figures include the raw client, which is a tenth.

## What each change gained

| Change | Gain |
|---|---|
| A Bloom filter for each table, records cached outside the heap, and a hash map of resident records | `View.load` in `mixed`: 17.8 to 6.3 s in 40 s. Pebble's part of it, 13.8 s, fell below 1 s |
| Slots from a pool, no reflection for files and markers, no copy of compared keys | With the row above: 375 to 303 allocations and 48 to 37 KB for a pair |
| Locks encoded without reflection, one fingerprint for a request, no deadline for a buffered reply, checks kept between evaluations | Together: 303 to 275 allocations, and 666,000 to 465,000 for 10,000 files. They were not timed apart |
| A staged command's writes added on eight goroutines | Longest Apply for 50,000 locks: 13 to 3 ms; for 200,000: 24 to 13 ms |

Three alternating runs on a separate 8-core machine. The second column also has that hour's changes of consensus and tree lookups.

| CPU, µs | Before | After |
|---|---|---|
| Lock and release through the Git LFS API | 353; 401; 330 | 266; 310; 285 |
| Lock and release, for each of 100 files | 76; 86; 96 | 76; 79; 67 |
| The same, of 10,000 | 102; 111; 106 | 72; 83; 84 |
| Check, for each of 100 files | 33; 32; 39 | 21; 20; 22 |
| The same, of 10,000 | 25; 20; 17 | 14; 20; 14 |

What remains is flat: system calls take a fifth, the allocator an eighth, and no function of ours has 2% by itself.

## Pebble

`BenchmarkGrantAndRelease`, 800,000 pairs, with a flush as often as the log asks for one. One run each, side by side.

| Options | CPU for a pair, µs | Bytes written |
|---|---|---|
| As they were | 94 | 2,184 |
| No compactions for dense tombstones | 78 | 1,559 |
| Level 0 compacted at 12 sublevels in place of 4 | 87 | 1,912 |
| That and a base level of 512 MiB | 93 | 1,969 |
| All three, which was chosen | 70 | 1,025 |
| Also blocks of 16 KiB. Not chosen, since each uncached read would decompress four times as much | 66 | 1,005 |
| Only an overlay of 48,000 writes in place of 16,000 | 74 | 1,625 |

[An earlier test](state-overlay.md) found that the tombstone compactions made no difference. It never flushed, and its locks ended at once.

## Options for state in memory

| Option | Verdict |
|---|---|
| Every file record in memory | Not built. Records are never deleted, so neither memory nor the time of a start would be bounded |
| Filters stored with the state | Not built. A format to keep, where a scan in the background takes 1.3 µs for a key |
| One cache for all bases, valid by version | Chosen. A merge writes through it, and an old view skips a record that is newer than its base |
| Live locks without pointers | Not built. The feed and the lock lists share them as decoded values. They remain in two B-trees |
| Resident tables loaded in parallel | Built and dropped: 2.8 to 2.65 s for 500,000 locks and 120,000 branches, since the locks dominate |

## Locking 10,000 files

It takes 630 to 740 ms under `crunch` on a busy host, against a target of 366 to 381. A typical timeline: 150 ms of evaluation, 190 to 320 ms
until the 510 KB of pieces are applied (they cross each link before their entries, which is two round trips), 45 ms of preparation, one more
round trip, and the reply. The round trips alone are over half of the target.

Sending the final command without waiting for the pieces would save one. It was not built, because that wait is also the time in which
slower replicas prepare, and one that has not finished pauses every other lock. Unstaged, the command pauses them for 12 ms.

## Wrong guesses

- Removing Pebble's reads was expected to show in `BenchmarkLocks`. It gave 336 to 331 µs, probably because its 20,000 records are cheap to find in the memtable.
- A release sorted its lock ids to find duplicates. That put the paths in random order, and 10,000 releases compressed to 890 KB, more than their grants.
