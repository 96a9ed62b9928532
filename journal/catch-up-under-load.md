# Catching up under load

## Problem

An empty replica did not catch up before the load ended. The voters kept its missing entries in memory, up to 512 MiB, which is 100 s of `crunch`. A transfer that took longer was
followed by another, any failure restarted it, and the leader's heap grew past the memory target.

`causal-bench catch-up` grows the state past 1 GB, limits each link to 200 Mbit/s, and empties a follower's disk during `crunch`.

## Where the time goes

| Part | Bytes on the link | Time at 200 Mbit/s | CPU |
|---|---|---|---|
| 1.4 GB of state | 338 MB | 14 s | 10 s at each end |
| Git objects | 690 MB | 28 s | Over 60 s to generate one pack, before its first byte |
| The log of one minute | Up to 290 MB | 12 s | |

The guess was that the snapshot dominates. Generating the Git pack does, and it began only after the snapshot had arrived.

## Changes

| Change | Options |
|---|---|
| Entries for a follower stay on disk | Raft reads entries synchronously. Reading the disk in the event loop would stall the leader behind a slow disk. So a miss looks like a compacted entry whose snapshot is not ready, a task reads 4 MiB, and Raft asks again at the next response. Always keeping 2 GiB would need no tracking of followers, but every start would read it |
| Snapshots travel as idempotent chunks | Resuming one stream at an offset would make the sender scan the state again up to there. With chunks it keeps 16 MiB, and the scan just waits |
| Git objects are fetched during the transfer | The refs are at the start of the stream. A failed fetch no longer discards the snapshot |
| An empty repository copies pack files | Each prefix of a replica's packs is closed, so they can be copied in order and only checksummed. The source is a follower, whose link is otherwise idle |

Two mistakes showed in tests. The archive first followed only the commit index in a follower's pings; but after a lost append Raft goes back to the last acknowledgement, which can be
older, and sent a snapshot. And the source merged a pack of 134 MB between the download of its data and that of its index, so it now keeps listed packs open.

## Figures

FIGURES
