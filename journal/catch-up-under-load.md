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

`causal-bench catch-up --scale studio --cores 0 --watchers 18 --fetch-rate 1 --list-rate 0` with 1.4 GB of state: the full write load and few reads, through proxied links. The 32 cores were
shared with other work, whose load average is given. The data was in memory (`tmpfs`), so syncs were free. The runs are in the order in which they were made.

| Program | Load average | Until it votes | Anonymous MiB at a; b; c | Grant p99 at a; b |
|---|---|---|---|---|
| Without open packs at the source (`5ad3d1e`) | 49 to 94 | 134 s, void | 1,768; 1,445; 1,605 | 1.9; 0.41 s |
| `a9be6f8` | 24 to 55 | 56 s | 1,702; 1,381; 1,369 | 0.54; 0.19 s |
| `5ce105f` | 48 to 156 | Not in 240 s, void | 2,484; 1,459; 895 | 5.6; 1.1 s |
| `a9be6f8` | 60 to 98 | 71 s | 1,820; 1,377; 1,365 | 0.51; 0.30 s |
| `5ce105f` | 61 to 145 | Not in 240 s, void | 2,206; 1,420; 918 | 23; 1.3 s |
| `a9be6f8` | 65 to 85 | 85 s, void | 1,811; 1,404; 1,410 | 1.8; 0.46 s |

A run is void if clients could not start; the last one dropped 123 and those of `5ce105f` over 13,000. Both runs of `5ce105f` needed a second snapshot, after the load had ended. A third, on disk
and with all reads, did not vote in 240 s either, with 2,576 MiB at the leader. The old program's runs met the busier machine, so the ratio is not exact.

The gain of each change by itself was not measured. One run with the archive and the chunks but a generated pack had no Git objects after 250 s, at a load average of 130 to 200. In the first
row's run the pack copy moved 0.1 MB/s for 35 s, the lowest bulk rate of a long link, presumably because the pauses of a starved machine look like a queue.

Of the 56 s, 47 passed until the snapshot was installed with its Git objects, and 6 until the log was applied. A transfer still starts again when the leader changes or the receiver restarts.
