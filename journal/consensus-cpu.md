# The CPU cost of consensus, the log's syncs and the far office

## CPU

At 3,000 commands a second on long links, consensus and its links took over half of a leader's CPU, nearly all of it as a fixed cost per message, sync and wake-up.
In a burst of `mixed`, the event loop's goroutine was runnable but not running for half of the time, and a commit passed through it three times.

`crunch` with 1,500 lock requests a second, on packet-level links and eight cores that all processes share. Three alternating runs; each row adds to the one before.

| Build | Cores of replica a | Of replica c | Packets/s from a to c | Grant p50 at c, ms |
|---|---|---|---|---|
| Before | 1.58, 1.53, 1.54 | 1.30, 1.29, 1.30 | 2,020 to 2,160 | 86.5, 86.3, 86.0 |
| A turn runs on the goroutine that has the event; workers outlive tasks; the status is published less often | 1.54, 1.48, 1.54 | 1.27, 1.22, 1.29 | 2,020 to 2,060 | 87.0, 85.8, 86.5 |
| Followers pace too, and all that a request waits for shares one stream | 1.51, 1.47, 1.55 | 1.29, 1.23, 1.31 | 1,460 to 1,550 | 88.1, 86.5, 87.8 |
| Zstandard's fastest level, for 7% more bytes | 1.42, 1.41, 1.51 | 1.20, 1.20, 1.27 | 1,490 to 1,560 | 86.5, 86.3, 87.3 |

The guess was a third less CPU, and the result is 6%. The leader already wrote once per millisecond, and each such write still costs a datagram per peer, a sync and
several thread wake-ups, which are expensive in a virtual machine. Only a longer interval would save more, and every grant would pay for it. The first row's aim, fewer waits in a full run
queue, was not measured by itself. In the simulation at 7,000 commands a second, a follower's writes fell from 3,100 to 1,500 a second.

Joining a batch's commands once, instead of appending each, took `BenchmarkLoopback` with 1,536 clients from 5,345 and 5,420 to 4,356 and 4,504 allocated bytes per command on three replicas.

## Syncs

A grant needs one sync at the leader and one at a follower, and they already overlap. Storing a command at its proposer during the trip to the leader
would not help: its position in the log is what must be durable.

The zero fill and the deletion of segments commit the file system's journal inside an append. `01ed17b` moved both to goroutines, and `6c59904` removed that again.
The share of time in appends over 5 ms, in three alternating runs of `BenchmarkAppend`:

| File system and other load | Inside the append | In the background |
|---|---|---|
| ext4 with a journal, synced files of 24 MiB | 1.56, 1.36, 1.42% | 1.22, 1.15, 1.51% |
| The same, unsynced files | 0.19, 0.03, 0.10% | 0.03, 0.03, 0.29% |
| ext4 without a journal, synced files of 8 MiB | 0.50, 0.34, 0.68% | 0.54, 0.53, 0.41% |

So a slow sync waits for the device, and only another device helps: `raft_dir`. Its gain was not measured, for want of a second disk. Erasing a log that does not match its data
directory was rejected, since one wrong mount at every replica would then erase every log. The log's directory has a random name instead, which its data directory records.
The setting was [removed](bugs/log-newer-than-data-directory.md) before a release.

## Two close offices and a far one

With round trips of 6, 120 and 124 ms, a trace of each grant that was evaluated twice had one cause in 13 cases of 13: a close office had locked and released the file
during the far office's trip. The version had changed and the chain had not. Such a grant now commits, unless its own user made the release. At 2,000 requests a second,
two-trip grants at the far office went from 13 and 20 to 3 and 3 of about 7,800. The rest are probably locks that were released just after the conflict.

One run had the far office as its leader throughout, so all three waited 120 ms. Each had the same worst round trip. The cost of a leader now includes a third of its best.

## Failover

After a kill, both followers ask for pre-votes at once, and the one with the worse log yields. The other now takes that request as the answer, half a round trip earlier. The simulated
gap on office links went from 508 to 430 ms. Skipping pre-votes after a closed connection would save another half, but one broken link would then depose a working leader.
