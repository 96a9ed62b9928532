# Object storage

## Problem

A studio has 60 TB of LFS objects, 24 MB on average, and three offices 66 to 140 ms apart. A push may commit only when a
majority has its bytes. Bulk bytes must not delay Raft, the slowest office must not delay an artist, and memory must not
depend on object size.

## Where the bytes live

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| In the Raft log | One 2 GB upload would stall every lock behind it, and each byte would be written twice. |
| One bucket for the cluster, with presigned URLs | Two offices download over the WAN, a cut-off office has no assets, and the server never sees the bytes that it must verify. It remains possible to point all replicas at one bucket. |
| Erasure coding over the offices | 1.5 copies instead of 3, but every download needs a second office. |
| A full copy per office, in a directory or that office's bucket | Chosen. |

A majority is counted twice: by voters, and by distinct store ids. Counting only stores was the first idea, and is wrong with
five voters of which three share a bucket: the other two are a majority of the three stores and a minority of the replicas.
The ids are kept on disk, because otherwise a replica that restarts while a peer is down cannot know how many stores exist.

## The upload path

The usual way to send one body to three places is `io.MultiWriter` over pipes, which runs at the speed of the slowest. A
buffer per peer only postpones that. Instead the body goes to a spool file, and the hash, the fsyncs or S3 parts, and each
peer follow it through the page cache at their own speed. For a directory the spool becomes the object by a rename, so
nothing is written twice. The slowest peer keeps its file descriptor after the client has been answered.

That allows the opposite fault: a client on a LAN finishes sending long before a WAN peer has the bytes, and git-lfs gives up
after 30 s of silence. So the client may be at most 16 MiB ahead of the peer that completes the majority.

Transfers have no deadline, since no size is too large. A deadline on progress does not work either: `git pack-objects` can
be silent for long on a large repository. A transfer ends when its peer stops answering pings.

An upload's confirmation is remembered, so the push that follows takes no trip for it. It is dropped when the GC epoch
changes, and when a holder is unreachable, reports another store id, or rejoins. The last was added after noticing that an
older copy of a disk has the same store id.

## Speed

`test/transfer`, 24 MB, on a shared 32-core machine at load averages of 30 to 120, variants alternating. The noise is large,
so each row gives the range of all runs. SHA-256 on one core ran at 1,000 to 1,400 MB/s throughout.

The worst gap was the download, at under half of the hash rate. It hashes while it serves, so that a corrupt copy is noticed
by its first reader and not by a scrub weeks later. That rules out `sendfile`; the client hashes at the same rate anyway.

| Download, 1 voter, 4 runs each | MB/s |
|---|---|
| Read, hash and write in turn, 32 KiB at a time | 475–608 |
| Two 256 KiB buffers, one goroutine per chunk's hash, and 256 KiB writes | 627–726 |
| One hashing goroutine behind a queue of four chunks, and 256 KiB writes | 981–1,014 |

I expected two buffers to be enough. The likely reason that they were not: a chunk hashes in 0.2 ms, about what it takes to
wake a thread on a busy machine. With three voters, the two buffers alone gave 498–567 against 484–530, and the larger
writes then 553–789 (3 runs each). The queue was run with three voters only at a load average near 100, and gave 496–563.

| Upload, 3 voters on one disk, 13 pairs | MB/s |
|---|---|
| One spool write per TLS record of 16 KiB | 105–305 |
| Reads joined to at least 128 KiB | 109–458; faster in 11 of the 13 pairs |

A plain write and fsync of three files ran at 220 to 720 MB/s in those runs, so a 24 MB upload to three voters is not at the
disk's limit; it also pays for three hashes, two TLS streams and directory fsyncs on a saturated machine. It has not been
measured on separate machines. At 2 GB an upload beat the plain write (937–982 against 204–223 MB/s with one voter),
presumably because it syncs every 8 MiB while the next bytes arrive. Those syncs are there to bound the dirty pages that a Raft
fsync waits behind. One earlier set of such runs gave 252, 1,135 and 1,140 MB/s.

Listing the servable refs keeps a copy-on-write B-tree and rechecks only refs that changed: 23 µs after one change among
120,000 refs (`BenchmarkListServableRefs`).

## What SeaweedFS showed

- It reports no start time for multipart uploads. The first version read that as "very old", and would have aborted running
  uploads. The first part's time now stands in.
- A new master accepts one write and then stalls the next for up to 15 s. I first blamed volume growth and then the lock
  behind conditional writes; its verbose log named the warm-up. The test fixture waits for two writes.
