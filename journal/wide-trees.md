# A wide tree is a patch on a base

## Problem

A directory of 20,000 files is a tree of about a megabyte, and `causal-bench mixed` makes over a hundred versions of such trees a
second. Each receive, comparison, lookup and flush rebuilt the version that it needed. In a profile of the busiest replica
(197 s of CPU in 40 s), `delta.Apply` took 13.8 s.

All figures are from a shared 32-core virtual machine at a load average of 35 to 75, and from one run unless stated.

## Representation

| Option | Verdict |
|---|---|
| Pooled buffers | Removes the garbage but not the copy, and a cache holds few versions. Not built. |
| Chunks with content-defined boundaries, shared by pointer | No base to drift from, but many pointers for the collector, no owner to charge a chunk to, and a lookup by folded name needs an index across chunks. Not built. |
| A base and a list of pieces without pointers (`delta.Rope`) | Built. A delta's result has this form by itself, and a comparison skips pieces at the same address. |

The tree cache stores a version as a patch of whole entries, up to 16 KiB, on a cached whole tree. The patch names its base by id,
so the cache can charge and evict both. One cache replaced those of contents and of indexes.

| | Before | After |
|---|---|---|
| `BenchmarkScale/width10x/push`, bytes allocated | 331,597 | 24,862 |
| `mixed`: applying deltas | 13.8 s | 0.75 s |
| `mixed`: the search of a trunk merge | 12.8 s | 2.6 s |
| `mixed`: flushes | 4.0 s | 2.2 s |

The first profile is of an overloaded replica, whose merges had more trunk commits to search. It also hid the cost of hashing,
because ingestion was behind: 3.7 s then, and 8.7 s once it kept up.

## Hashing

Git's format makes somebody hash the whole tree for each version. CPU of the busiest replica, which receives half of the pushes:

| Packs from the log are | Hashing and CRC |
|---|---|
| Hashed with collision detection, like a client's | 8.7 s |
| Hashed without it | 7.0 s |
| Followed by the ids of their wide trees, and checked by CRC-32C. Chosen | 5.5 s, 4.8 s |

What remains is 3.2 to 3.7 s for the replica's own clients, and a CRC that is bound by reading the base from memory. Saving the
state of SHA-1 at intervals would skip half of a tree on average, but only if the size is unchanged and this replica hashed the
previous version. It was not built.

A wrong guess: the origin of a pack could skip it in the log, because it has the objects. It does not have them: it discards its
quarantine, and stores what the log accepted. That shortcut was built, never hit, and was removed.

## Lookups

| Change | Effect |
|---|---|
| A request remembers the directory of its last lookup (`Finder`) | A neighbour takes 0.5 µs and one allocation; a random file took 4.9 µs in the same run. No gain in `mixed`, where over 70% of the time is in requests for one file |
| A tree and its index in one allocation, built when the tree is cached | 6.0 to 5.8 µs at the tip, 12.1 to 10.2 µs at old commits, a tenth less heap at the tip. In `mixed`, indexing trees that no lookup needs cost 1 s and cancelled the gain |

A lookup in `mixed` is bound by cache misses, by the growth of its goroutine's stack, and for a third by inflating the trees of
branches that nobody has used since the start.

## Large pushes

`BenchmarkBulkPush` changes one file in each of 20,000 directories.

| Step | Before | After |
|---|---|---|
| The pack for a peer: `git pack-objects`, then the encoder of fetches | 10.3 s, 27.8 MB | 0.62 s, 5.2 MB |
| Receiving, with the bases of the thin pack compressed on one core, then on four | 1.22 s | 0.84 s |

## Fetches

Planning 1,000 commits fell from 2.9 to 1.9 ms with a table of 4-byte slots instead of a map. A whole fetch takes 3.9 to 5.4 ms, and
took 4.8 to 5.4; copying and hashing the pack take 1 ms. Caching assembled runs of commits was not built: a pack may not repeat an
object or depend on one that it sends later, so each object would still need a probe.

## Merging packs

Every flushed pack has a whole copy of each wide directory. The replica's own profile does not show what `git pack-objects` then spent on
merging them. Eight packs from a run of `mixed`, 38 MB and 48,783 objects:

| Merge | CPU | Result |
|---|---|---|
| `git pack-objects` | 6.1 s | 15.7 MB |
| The same with a window of 3 | 4.2 s | 17.2 MB |
| The same without deltas of objects over 64 KiB | 2.2 s | 36.6 MB |
| The same without a search | 0.4 s | 38.0 MB |
| In Go: copy the entries, and encode wide trees on similar ones. Chosen | 0.7 s | 18.4 MB |

Nearly all of Git's gain came from 42 wide trees. Source files still need a search, so Git gets the whole blobs of 1 KiB or more, and
its pack becomes the first input.

## Result

Everything below `gitstore` in the busiest replica's profile fell from 44 s of CPU and 6.6 GB of allocation to 35 s and 1.7 GB. The
first figure leaves out the `git` processes and the work that the overloaded replica had not done yet. With `memory_limit` at 2 GiB it is 46 s.
