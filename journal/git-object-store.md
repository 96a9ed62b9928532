# Git objects are received and read in Go

## Problem

A lock check is a path lookup at a branch's tip, and a push must cost what it changes. The repository has 2.5 million
files, 12,000 branches and directories of 20,000 entries, whose tree is about 900 KB and has a version on most branches.

[Patches](wide-trees.md) have since replaced the overlays that are measured here.

## Decisions that were argued, not measured

| Question | Choice | Rejected |
|---|---|---|
| Connectivity | Check each object of the pack, and a tree only where it differs from its delta base. Hashes exclude cycles, so present links imply a present closure. | A walk from the tips, which needs a second pass and leaves unreachable objects unchecked |
| Small pushes | A memory buffer, flushed as one pack in which versions of a wide tree are deltas on one copy | A pack per push: a stored pack cannot be thin, so each would compress a whole wide tree |
| Formats | Own readers for mapped packs, deltas and trees. go-git is a reference in tests. It first parsed `.gitmodules` too, but it stops at syntax that Git accepts, which hid unsafe settings, and it took over 40 s for 200,000 sections. | go-git's storage, which holds indexes on the heap and decodes every entry of a tree |
| Corruption | Packs are numbered, and every prefix is closed. A bad pack detaches its successors, which are received again when what they lack arrives. | Computing the dependents object by object and rewriting the packs |

A tree comparison skips equal bytes and must then find an entry boundary, although IDs contain arbitrary bytes. A NUL
with no other NUL in the 20 bytes before it always ends a name, so a short backward scan is exact.

## Measurements

All figures are from a shared 32-core virtual machine at a load average of 30 to 95, with a warm page cache. Equal runs
differ by up to a factor of two, so only large differences mean anything.

### Each change, on a generated studio repository

One run of each build, all at the same time, with `GOMAXPROCS=4` and 384 MiB of caches. Each row adds to the one above.
The cells are CPU time. "Any branch" picks one of 12,000 tips at random, on the second pass.

| Build | Lookup, any branch | The same in a wide directory | Blobs that 164,003 commits introduce |
|---|---|---|---|
| Baseline | 225 µs | 621 µs | 122 s |
| Interpolation search in indexes, and one walk of a delta chain per read | 172 µs | 514 µs | 82 s |
| Overlays for wide trees | 69 µs | 21 µs | 82 s |
| Names hashed eight bytes at a time (no gain, removed) | 70 µs | 26 µs | 79 s |
| Cache eviction inline, not on a goroutine | 45 µs | 16 µs | 56 s |

Baseline against the final code, which also runs bulk work on half of the cores. Wall time of two alternating runs with
`GOMAXPROCS=8`:

| Task | Baseline | Final |
|---|---|---|
| Lookup at the trunk's tip, first pass | 35, 25 µs | 25, 30 µs |
| Lookup at the trunk's tip, second pass | 6.0, 5.2 µs | 5.7, 6.2 µs |
| Lookup on any branch | 131, 124 µs | 29, 37 µs |
| The same in a wide directory | 381, 346 µs | 9, 12 µs |
| First list of `.gitattributes` files (38,799 directories) | 2.6, 2.2 s | 0.60, 0.75 s |
| First ancestry query (164,003 commits, 13 MB) | 1.7, 1.2 s | 0.57, 0.76 s |
| Blobs that 164,003 commits introduce, classified | 61, 64 s | 25, 26 s |

The live heap stayed below 290 MB. Receiving the trunk (520 MB, 1.4 million objects) took 24 s and at most 253 MB of
heap, in one run of the baseline. Two thirds of that time is the sequential inflation that finds the entries' boundaries.

### Growth, one dimension at a time

`GOMAXPROCS=8 go test ./internal/storage/gitstore -run '^$' -bench Scale -benchtime 300ms`, three alternating runs, as lowest to
highest in µs. The base has 100,000 files, 2,000 commits and a directory of 2,000 entries that a quarter of the operations
use. "Stale" picks any commit. "Cold" empties the process's caches before each operation. A push is the receiving
replica's Git work: receive, diff, lookup, classification, thin pack and commit to the buffer.

| Final code | Base | 10x files | 10x history | 10x width |
|---|---|---|---|---|
| Lookup at the tip | 2.2-2.9 | 2.7-4.3 | 2.8-3.3 | 2.1-2.9 |
| Lookup, stale | 4.0-6.6 | 6.0-9.1 | 7.8-9.1 | 4.6-5.6 |
| Lookup, cold | 338-408 | 353-389 | 406-417 | 1,576-2,101 |
| Push | 228-269 | 211-256 | 223-246 | 535-825 |
| Push, cold | 974-1,148 | 936-1,101 | 1,014-1,083 | 2,890-3,770 |
| Heap after lookups at the tip; stale (MB) | 7; 20 | 56; 69 | 11; 127 | 9; 24 |

| Baseline | Base | 10x files | 10x history | 10x width |
|---|---|---|---|---|
| Lookup at the tip | 1.8-3.1 | 3.4-3.5 | 2.1-2.6 | 2.1-3.1 |
| Lookup, stale | 3.0-4.6 | 6.0-7.4 | 63-67 | 164-234 |
| Push | 229-493 | 321-443 | 334-378 | 1,195-1,272 |
| Heap after stale lookups (MB) | 69 | 118 | 255 | 216 |

Width is the one dimension that a push and a cold lookup cannot escape: Git's format makes them hash, or inflate, the
whole tree. Overlays cost a second cache lookup, which shows in the base's stale lookups.

## Comparison with the sources of Git and Git LFS

The code was read against Git at `b8df996a24` (`fsck.c`, `tag.c`, `urlmatch.c`, `submodule-config.c`, `patch-delta.c`, the entry
header parsers, `attr.c`, `wildmatch.c`, `send-pack.c`, the request handling of `receive-pack.c` and `remote-curl.c`, and the
pack and protocol documents) and Git LFS at `70ab27b7` (the API documents, the reply schemas, `pointer.go` and the basic adapters).

| Mismatch | Effect | Fix |
|---|---|---|
| A delta below 4 bytes, an entry size padded to 10 bytes, a zlib stream with an empty preset dictionary | Go decodes them and Git does not. Large packs are stored as they arrive, so one such entry would fail every `git` process that reads it. | `pack.Scan` refuses them |
| A tag below 64 bytes | It passes `fsck.c`, but `tag.c` does not parse it | Refused |
| HTTP and FTP submodule URLs were not normalized | The repository failed `git fsck` of Git 2.56 | Refused as `url_normalize` does |
| A name that NTFS reads as both `.gitattributes` and `.gitmodules` | Only one of the two checks ran | Roles are a set |
| A malformed extension line in a pointer | git-lfs uploads nothing for such a file, and the server demanded its object | Parsed as git-lfs does |
| An unknown `service` | 422, where the protocol requires 403 | 403 |

Stock clients write none of the first two rows. On 30,000 random URLs, ours accepted none that `git fsck` 2.39.5 or 2.56.0
refuses. It refused 261 more, all `http::file:` URLs or URLs with `%0a`.

A stricter rule has a trap: peers' packs and backups pass through the same receive code, so history that was accepted
earlier could no longer reach a new replica. `ReceiveAccepted` therefore skips the rules for `.gitmodules` and `.gitattributes`.

Both Git versions then cloned in 16 modes (shallow, filtered, single-branch, mirror, by tag, by reference) over protocols 0, 1
and 2, and fetched, deepened, pushed and ran `git fsck --strict` in each clone, without a failure. A first run failed in a
few clones with vanished pack files and a changed `shallow` file; that ended when the client's background maintenance was off.

Differences that remain: unknown capabilities are ignored, as `receive-pack.c` ignores them; a batch whose objects are all
invalid gets per-object errors, which the conformance suite expects.

### Refs that differ only in letter case or Unicode form

Windows and macOS store `Props/a` and `props/b` in one directory, so a new ref may not add a second spelling of a path.

| Option | Verdict |
|---|---|
| A stored index by folded name | Constant time, but existing data lacks it, so it needs a migration |
| One marker per directory, which every creation in it reads and writes | Concurrent creations below `feature/` would retry each other, a round trip each |
| One scan of the resident refs per push that creates refs, and two markers per path | Chosen. Only a push that creates a path conflicts with those that use it |

`BenchmarkRefCreationAmong12000Branches` took 6.8 ms on a machine with a load average of 77, mostly in the scan itself.
Updates and deletions do not scan. An import keeps its source's clashes and reports them, as it does for paths.

## Wrong guesses

- Building an index looked like a quarter of a cache miss, and hashing faster changed nothing: overlays had already
  removed the large indexes. What remains of a miss is inflation and finding the object.
- A search of a file's whole history for a blob took 15 s on cold caches. It was deleted; the chain rules bound their own search.
- A commit that arrived as a delta was buffered expanded, so a pack of a few kilobytes could hold gigabytes. It now stays a delta.

## Not done

- The studio's trees do not all fit in the cache once every branch is used, which is why "any branch" costs five times the tip.
- Classification in a first push runs on one core, and took 13 s in a profile.
- The commit graph and the `.gitattributes` list are rebuilt after each start.
