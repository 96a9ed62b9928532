# What a request may wait for, around a partition

## Problem

A cut-off replica must refuse a write at once. Three [fault runs](fault-test.md) each had one refusal later than 2 s: a push and a submit on separate
machines, and a lock on two cores under the race detector. The first history showed lock refusals that ended in groups, and then 4.7 s in which no
push or fetch ended. The second had a goroutine profile: 47 pushes waited for the journal's mutex, and 11 for S3.

The fault's kind is that a request did its ordinary work first, and learned only afterwards that there was no majority.

## Each wait, and its fix

| A request waited for | Why | Now |
|---|---|---|
| Its own evaluation | `Update` evaluated on local state before it touched the log, to save a trip | Without a majority it takes the barrier first, which fails at once |
| Every pack in the outbox, several times | One mutex. Each holder also ingested what had arrived while it waited | A request waits for its own object, or for the packs that came before it |
| A backlog in the outbox, for its branch's tip or for a base that only the majority has | A replica that catches up applies the log faster than it ingests packs | A cut-off replica waits for at most 8 packs, and otherwise uses the last tips that it can serve |
| Other provisional pushes' disk writes | The whole check held the journal's mutex | Only the tips are checked again under it |
| S3 and the peers, to look for conflict markers | The provisional check ran the whole chain rule | It skips LFS content, which only an edit needs |
| The whole replay, after the majority returned | Every push and fetch replayed the journal first. That took 4.7 s for about 13 pushes, so a day's partition would stop the office for minutes | A push waits for its own branches, and a fetch for the first 10 s |
| A replica that rebuilds its disk | It held each request for 3 s, which is meant for a restart. At crunch on a busy machine, its clients' median wait grew to 45 s | It holds requests only during its first 10 s |

None of these was timed by itself. Tests cover them by order instead: a named pipe stalls a replay, and a test holds the outbox's mutex.

## Options not taken

| Option | Why not |
|---|---|
| A deadline of 1 s on every push at a cut-off replica | It would refuse mergeable pushes, which P5 promises, whenever the branch's tip is still in the outbox |
| Stop applying the log while the outbox has a backlog | It bounds the wait, but lets Git's work delay grants and the feed |
| One outbox cursor per repository | The test's repository would no longer wait for the load's. A studio has one repository, so that would only have hidden the wait |

What remains: an upload and a provisional push wait for the disk, and a new branch may wait for the backlog to find its scope.

## A slow disk

At a cut-off replica limited to 100 operations a second, 7 of 2,503 writes of a long fault run took over 2 s. On that disk a sync
takes about 9 operations. `strace -c` on a replica without a majority counted:

| Per request | Before | After |
|---|---|---|
| Syncs of a provisional push | 7.5, one after another under the journal's mutex | 4, in two rounds that concurrent pushes share |
| `git` processes of a provisional push | 1 | 0 |
| Syncs of the first upload to a shard | 4, one after another | 3 in two rounds, by construction |

Three of the push's syncs flushed the Git store, which only `git pack-objects` needed: the journal has its own pack. That pack is now
built in memory, and a replica that restarts while cut off reads the packs back. The push is ordered under the mutex and synced outside it.

I then ran `causal-faults run --scale small --rate-factor 7` (4,250 lock requests a second) for 130 s on three virtual machines of 4 cores,
with the disk of replica c limited from 5 s to 110 s. Each row is one run, and the later rows include other changes of that day.

| Replica c | Code | Writes while it reports no majority | Over 2 s | Slowest |
|---|---|---|---|---|
| Is partitioned from 60 s on | 5ce105f | 2,444 | 31 | No answer in 2.5 s |
| The same | Shared syncs | 1,362 | 0 | 0.98 s |
| The same, at 10,500 requests a second | Shared syncs | 640 | 0 | 0.41 s |
| Is partitioned until 60 s, and then lags | Shared syncs | 2,278 | 74 | No answer in 2.5 s |
| The same | Also one copy at a time | 1,768 | 0 | 1.42 s |

The fourth row refuted my guess that a request's own syncs were the whole cause. Its profiles had about 150 goroutines in `fsync`, nearly all
storing LFS objects that peers forwarded or that repair fetched. While a replica serves clients without a majority, those copies now sync one at a time.

| Option for those copies | Why not, or why |
|---|---|
| Refuse them | With another voter down, the lagging one completes every upload's majority |
| Limit the transfers | One large object would hold the slot for minutes, and unread bodies would stall the peer connection |
| Limit only their syncs (chosen) | The bytes still arrive at full speed |

Not fixed: with a majority that disk is just as slow, and the rule does not apply. In the last run 22 of 126 pushes and submits
at c took over 2 s outside the rule, after the partition, and one took 37 s. I did not trace them; a push there waits for the replay of its branch.

## Grants at the leader beside a silent follower

In those runs, grant p50 at the leader rose from 12 to 18 ms on 5ce105f to over 50 ms. That did not recur on one machine: `crunch` at 3,000
lock requests a second went to a and b for 10 s, with c running and then stopped by SIGSTOP. Each cell has three alternating runs.

| Code | Replica c | Grant p50 at the leader, ms | The leader's CPU seconds, with the load of the repository |
|---|---|---|---|
| 5ce105f | Running | 2.4, 2.0, 2.2 | 38, 37, 36 |
| 5ce105f | Stopped | 2.2, 2.2, 2.4 | 34, 35, 32 |
| d64ee60 | Running | 1.8, 1.9, 3.0 | 34, 38, 36 |
| d64ee60 | Stopped | 1.8, 1.9, 3.9 | 31, 33, 30 |

In both, uploads are still forwarded to the silent voter, which leaves about 300 dials waiting and takes under 4% of the CPU. The cause on the
virtual machines is unknown. An untested guess is saturation: c's clients retry at a, which had 4 cores.

## Pushes that were refused instead of delayed

A review of these changes found three older cases in which a cut-off replica refused a mergeable push. Each now has a test that failed before its fix.

| Case | Cause | Now |
|---|---|---|
| A second cut during the replay | The trunk's committed tip had other offices' commits, so each push on the provisional tip looked like a forced update until the cut ended | The chain rule takes the merge base for the old tip |
| A cut while the replica pulls a large push to a trunk | The check of every branch in the scope read the trunk's tip, whose objects were absent | It reads the last tip that the replica can serve |
| Concurrent submits to one branch | All were rebuilt on the same tip, and only the first was journaled | The others are rebuilt again |

The fault test's mergeable pushes go to ordinary branches, which allow a forced update. So it could not find the first case.

## Wrong guesses

- I suspected a slow S3 server, because the recorder did not time the upload. The history's own error text showed that the upload had ended.
- I had ruled out the journal's mutex, because other pushes were refused within 0.3 s in the same second. That was true of the first run, and the mutex caused the second.
- My first fix woke every waiter after each pack. At the full write rates 2,850 lock requests then competed with the ingestion that they waited for. They now back off.
- I expected a backlog to be rare at a cut-off replica. Once [a lagging replica](lagging-replicas.md) counted as cut off, it was the normal case.

## The replay's mutex

The replay held the journal's mutex from its first read to the removal of its entries, across the log, LFS uploads and merges. With a replay
stalled on a named pipe, a provisional push in a second partition hung until the test's timeout. Only the removal takes the mutex now. A push
can then find an entry that is both committed and journaled, but it always could: a replay may end with an unknown outcome.

My first version of that test failed on both builds. It pushed on top of the stalled entry, whose LFS object the stall had removed.
