# Small fetches are built in Go, and clones extend a cached pack

## Problem

Editors poll, and an artist who is refused fetches one commit and waits for it. Through `git upload-pack`, each fetch
starts two processes and first flushes the object buffer, which adds a pack and three syncs. A full clone of the studio
repository enumerates 1.7 million objects every time.

The figures are from a shared 32-core virtual machine at a load average of 40 to 65.

## Small fetches: both ways

`GOMAXPROCS=8 go test ./internal/storage/gitstore -run '^$' -bench Fetch -benchtime 500ms`, three runs. The repository has
120,000 files, and a quarter of its one-file commits edit a directory of 20,000. The times for `git` exclude the flush.

| New commits | `git upload-pack` | Go | Bytes: `git`; Go |
|---|---|---|---|
| 1 | 54, 100, 133 ms | 0.10, 0.12, 0.17 ms | 520; 410 |
| 10 | 78, 121, 152 ms | 0.61, 0.67, 0.71 ms | 4,668; 4,884 |
| 100 | 206, 232, 345 ms | 6.8, 8.4, 9.4 ms | 46,939; 49,446 |
| 1,000 | 1.0, 1.5, 2.4 s | 1.3, 1.7, 1.7 s | 633,243; 1,002,746 |
| 3,999 | 4.9, 5.2, 7.0 s | 2.0, 2.0, 2.2 s | 3,984,122; 4,032,763 |

The last two rows for Go are single iterations on cold caches; the mean of five was 0.38 to 0.46 s and 0.77 to 1.3 s. The
first three rows are warm, as a fetch of recent pushes is. Go copies the equal runs of the parent's tree and searches for no
other delta, so it sends a whole wide tree every 200 versions to bound the chain.

Go answers protocol 2 without a filter or with `blob:none`, up to 4,000 commits and 8 MiB. The limits bound memory; they
are not a crossover in speed. Everything else still goes to `git`, so both paths remain in use.

Handing the walk's trees to the encoder, instead of reading them from the cache again, made no difference beyond noise.

## Clones

| Option | Verdict |
|---|---|
| Cache by request | The wants change with every push, so it would never hit while the studio works. Not built. |
| Stream the stored packs | Sends deleted branches, and everything to a single-branch clone. Not built. |
| Cache the trunk, and let `git` add the rest | The rest alone took 25 s of CPU, against 89 s for a whole clone, and could repeat an object, which a clone refuses. Not built. |
| Cache a whole clone, and append what is new in Go | Built. |

One pack of 581 MB for 12,000 branches, written to a sink:

| | Wall time | CPU |
|---|---|---|
| `git pack-objects`, no cache (one run) | 56 s | 72 s |
| Cache miss (one run) | 70 s | 87 s |
| Hit | 1.7, 0.9, 0.9 s | 1.7, 0.9, 0.9 s |
| Hit after 5,000 more commits | 2.2, 2.2, 2.1 s | 2.7, 2.6, 2.4 s |

`git index-pack --strict` accepted the last pack. A miss is a quarter slower than no cache, and the client sees no bytes
until it ends. Git 2.39 refuses `--filter` unless the pack goes to standard output, where it gets no index, so
`git rev-list` feeds `git pack-objects`.

A cached pack is used only if the new wants reach all of it, so a clone never contains a deleted branch. The price: deleting
or rewriting an unmerged branch makes the next full clone a miss. Shallow clones are not cached.

## Commits are encoded once

200 fetches a second that each caught up hundreds of commits took most of the cores, because each compared and compressed
the same commits. The limits in the first section are now those of a clone only.

| Option | Verdict |
|---|---|
| Copy the stored entries | Finding the objects still compares the trees, which is most of the cost, and a stored delta may have a base that the client lacks. Not built. |
| Cache whole packs by want and have | Both differ between clients. Not built. |
| Cache what each commit introduces over its parents, compressed | Built. It depends on the commit alone, so it serves any shape of history. |

A fetch lists its commits, drops the objects that it has already seen, and copies the rest behind new headers. The roofline
is one copy of the pack and its SHA-1. `-bench Fetch -benchtime 10x`, three alternating runs at a load average near 100; one
of the ten old iterations is cold.

| Commits | Before, ms | After | Roofline |
|---|---|---|---|
| 100 | 10.9, 17.4, 11.1 | 0.21, 0.18, 0.18 | 0.03, 0.05, 0.03 |
| 1,000 | 556, 725, 731 | 4.1, 5.1, 3.0 | 1.6, 0.7, 0.8 |

The packs have the same size. The factor of about four over the roofline is two lookups and a header for objects of 70 bytes.
In `causal-bench mixed` a fetch of 830 KB cost 4.5 ms with its system calls and first encodings, so 200 a second would take 0.9
cores over all replicas. The first fetch of a commit costs what every fetch did. The cache takes 14% of the Git caches'
memory, mostly from the tree indexes and contents.

- **Chains.** A whole tree every 200 deltas would be another tree for each starting commit, and could not be cached. A chain
  now restarts at the first object after 200 whose id is a multiple of 32 in its first byte.
- **Memory.** The first version charged each unsent pack its full size, so a few slow clients of the same commits would have
  sent all other fetches to `git`. A batch is now counted once, however many packs hold it.
- **Shallow clones** get the same packs unless the fetch reaches below their boundary. A fetch of depth 1 is one batch, the
  difference from the client's newest commit, and is shared only by clients at that commit.
