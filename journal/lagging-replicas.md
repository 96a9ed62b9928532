# Replicas that are far behind

## Problem

A fault run on separate machines wrote about 5 MB of log a second to a state of about 1 GB. It showed four faults.

1. A follower that needed a snapshot reported a quorum for the whole transfer, 30 to 110 s. Its commands and barriers waited until their
   timeouts. The quorum test asked only whether the leader was reachable.
2. A profile had 723 commands and 391 barriers waiting, 3.8 s after the replica had reported being cut off.
3. Any outage above 7 to 10 s ended in a snapshot, because entries were kept only for a follower that was reachable.
4. New transfers were refused about once a second, for up to 80 s, while the receiver still held an old one.

## Detecting lag

The options were compared by argument.

| Option | Verdict |
|---|---|
| Refuse once a snapshot is announced | Misses a long catch-up from the log and a stalled state machine |
| A limit on the number of missing entries | An entry has 100 bytes or 64 MiB, and machines differ |
| The leader reports the missing bytes | Needs a new field, and still says nothing about time |
| The age of the oldest barrier or command | Fails without traffic, and once requests are refused nothing shows the recovery |
| The age of the oldest applied index from the leader's pings that is not applied here | Chosen |

The leader's applied index, not its commit index, is the reference, so a command that is slow to apply everywhere is no lag. The first version
kept one sample at a time, and could take twice the limit to notice. A queue of samples notices at 5 s.

A large command in transit looks like a dead connection to the core, so the transport reports a frame's length before it reads the frame.

With the limit alone, a reconnected replica would report a quorum for 5 s and then withdraw it. So an outage counts as lag until the replica is within
1 s. That made a separate rule for snapshots unnecessary. The price is that refusals after a cut last as long as the catch-up, however short.

The leader had the same fault when its only reachable follower needed a snapshot: it reported a quorum and could commit nothing. Such a voter no longer
counts toward its quorum. A leader whose own state machine stalls is not covered.

## The waiting calls

The guess was that they had been missed when the quorum was lost. They had not: the history shows lock requests refused in 0.06 to 0.54 s throughout
those seconds. They were new calls. About 800 other goroutines contended for Pebble's block cache, which was cold after a snapshot, and each
refusal waited for the scheduler twice, once for the event loop and once for the caller. The loop now publishes the refusal with the status, and callers
read it themselves.

## Keeping the log

| Option | Verdict |
|---|---|
| Retain 512 MiB always | Costs that memory and disk in a healthy cluster |
| Read old entries from the segments | Frees the heap. But Raft reads entries synchronously, so it needs a prefetch task, an index of the segments and a second compaction point. Not built |
| Keep entries in memory for a member that was heard from within 10 minutes | Chosen. The bound of 512 MiB existed already, but is now reached by every long outage under load |

Compaction used to wait entirely while a follower needed any entry, so a follower that was catching up could lose its entries when the whole log reached the
limit. It now follows the slowest member in steps of 32 MiB, and the limit applies to what that member lacks. It keeps the entries above the member's
stored commit index, since a power loss or a new leader can remove the later ones.

`BenchmarkCatchUp` cuts a follower off for 300 MiB, about a minute, and heals a 140 ms link while the log grows by 5 MiB/s. In three runs on a shared machine, the follower
reported a quorum after 2.0, 2.3 and 2.8 s (155, 136 and 112 MiB/s), without a snapshot.
The limits of 64 MiB and 16,384 messages in flight allow 450 MiB/s on that link, so they are unchanged. The benchmark's proxy has no TCP window and its
state machine only computes checksums. On real links those two set the rate.

## Superseded transfers

The receiver had one staging slot, and the first transfer kept it. A transfer whose path was cut held it for up to a minute. One from an earlier term held
it to its end, and was then discarded for its term. Now the newest valid transfer aborts the one before it.

That alone could loop: the aborted transfer reports a failure, Raft takes it for the new one's and starts a third, which aborts the second. So a sender
reports only its latest transfer to a member. A pull of Git objects already outlives the request that began it, so an abort does not restart it.
