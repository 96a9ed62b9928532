# Compressed deltas and resumption for clients

## Problem

`git causal` left every upload above 4 MiB, and most downloads, to Git LFS. A 1% edit crossed a laptop's link whole, nothing was compressed, and a cut
upload began again. Replicas had deltas (`edit-deltas.md`), without compression or resumption.

## The delta

The sample is every fourth of the 3,313 distinct edits of `.uasset` and `.umap` files in Sixze/ALS-Refactored: 829 edits, 412 MB. The median file has 111 KB.

| Encoding | Bytes | Time, one core of a loaded machine |
|---|---|---|
| Zstandard alone | 19.7% | |
| Chunks cut by content (the earlier code) | 73.6% | |
| Those chunks and Zstandard | 10.0% | 3.3 s |
| Comparison with the base, and Zstandard per MiB. Chosen | 7.0% | 6.5 s |

Chunks plus Zstandard already met the 15%. They were replaced for large files: the whole base was chunked before the first byte left, at 1 GB/s by the
earlier measurement, which is 2 s for 2 GiB. And chunks grow with the file, to 8 KiB at 2 GiB, so by that arithmetic an edit of a few bytes in every chunk saves nothing.
The sender has both versions, so it now compares them at the current displacement, and indexes the base only after 1/1024 of its size has not matched.
A 1% edit of 32 MB takes 1.00% in pieces of 320,000 or 4,000 bytes, and 1.07% in pieces of 16 (1.13% if each also shifts the rest).
It encoded such an edit at 1.3 GB/s and unrelated content at 1.0 GB/s, at a load of 39 on 32 cores.

The cost is densely changed content such as Unreal's: 63 MB/s, half of it in the index's lookups. One such transfer cannot fill a 1 Gbit/s link.
I guessed that the index's size was the cause. Blocks of 128 bytes in place of 32, with twice the skipping, only gave 5.0 s against 6.4 s, for 7.2% against 7.0%.

## When to compress

| Option | Verdict |
|---|---|
| By file name, or by a sample of the first bytes | Says nothing about the link, and one file can have both kinds of content. Not built |
| Whenever the send queue is backed up | A receiver that is busy hashing backs it up too, so a replica would spend cores on local downloads. Not built |
| Compress a frame, and compare that time with what the saved bytes take on the link | Chosen. After a loss it waits 16 times as long before the next trial |

The first 4 MiB are always compressed, because a socket's buffer hides the link's rate until then.

## Resumption

A cut Put leaves an open descriptor of its spool, which has no name. A crash therefore needs no cleanup, and a restart loses the prefix. The next attempt copies the
prefix into a new spool, so hashing, S3's multipart upload and the forwarding to peers need no second path. That costs a local copy, and the prefix's disk space twice meanwhile.
A prefix is usable while its own request still waits for the dead connection, which lasts a minute. Peers keep their prefixes too, so a resumed upload does not cross the long links again.

Refusing an upload because abandoned prefixes fill the quota would have been a dead end for 24 hours, so the oldest prefix is dropped instead.

A short stream of one-byte copies from alternating pages could make a replica read its base for days. The reader refuses once it has loaded 32 MiB plus 16 times the offset, and the encoder stays within half of that.

## Bytes between `git causal` and a replica

Whole commands through a counting proxy, one run each. Bytes are a share of the files' size.

| | `submit`: eb6fd39c | now | `lock --sync`: eb6fd39c | now |
|---|---|---|---|---|
| 1% of 128 MiB, in 16 pieces | 100.0% | 1.01% | 100.0% | 1.01% |
| 277 of the Unreal edits, 124 MB | 98.1% | 6.06% | 98.2% | 6.12% |
| 128 MiB, cut at 90% | 190.1% | 101.0% | 100.2% | 100.3% |

Git LFS already resumed its own downloads.

## Time

768 MiB of random bytes, one replica on the same disk, alternating runs at a load of 89 to 239 on 32 cores. 2 GiB was not run.
One hash and one copy took 1.77, 1.98 and 1.50 s beside the new runs.

| Seconds | eb6fd39c | Now | Times one hash and one copy |
|---|---|---|---|
| `submit` of new content | 11.5, 18.4, 11.7 | 2.87, 2.71, 3.11 | 1.6, 1.4, 2.1 |
| `lock --sync` of new content | 20.1, 40.1, 21.0 | 2.14, 2.37, 2.13 | 1.2, 1.2, 1.4 |
| `submit` of a 1% edit | 37.0, 23.1, 18.6 | 3.10, 5.17, 3.23 | 1.8, 2.6, 2.2 |
| `lock --sync` of a 1% edit | 24.8, 22.8, 17.5 | 3.56, 3.65, 2.77 | 2.0, 1.8, 1.8 |
| Peak memory of a process | 769 MiB | 40 MiB | |

The gain in time is from cleaning and smudging in Go. With only the transfers in Go, 128 MiB took as long as before: 2.5 to 4.3 s against 1.9 to 3.4.
Not hashing an object again that the process has just downloaded took `lock --sync` of new content from 2.75 s of CPU (one run) to 2.16 to 2.29.

A submit hashes twice in sequence, at the client and then at the replica, because an upload is named by its hash. Overlapping the two needs
spools, quotas and forwarding that work without an id. That was not built, and is the remaining headroom.

## What still runs Git LFS

Files with LFS extensions or a nonstandard filter, objects that the client could not download, and the files under 4 MiB in a clone's first checkout.
Git writes those in one run from the filled store, together with the sparse index.
