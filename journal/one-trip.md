# One round trip from every office

## Problem

With links of 66, 81 and 140 ms and the leader in office a, a majority is 66, 66 and 81 ms away. Plain Raft made offices b and c wait
for their trip to the leader plus the leader's trip to a majority, for commands and for `ReadIndex` alike.

## Options

| Option | Verdict |
|---|---|
| Leader leases for reads | Safety would depend on clocks, and commands gain nothing. Not built |
| Followers acknowledge to each other | Needs the 140 ms link or nothing: the leader and one follower are already a majority. Not built |
| The caller collects a barrier's confirmations itself | Kept, `40dd8ed` |
| A follower commits what it and the leader have synced | Kept, `5fbc406` |

## Measurement

`BenchmarkOffices`: real TCP through delay proxies, 32 clients, other commands in flight, 1,500 requests, three runs of each build side
by side. The median in milliseconds varied by at most 1.1 between runs:

| Build | Command a | Command b | Command c | Barrier a | Barrier b | Barrier c |
|---|---|---|---|---|---|---|
| Plain Raft | 67.6 | 134.8 | 149.2 | 66.9 | 133.7 | 148.7 |
| With the barrier | 67.7 | 134.5 | 149.3 | 66.9 | 66.8 | 81.8 |
| With both | 67.6 | 67.6 | 82.6 | 66.8 | 66.7 | 81.8 |
| Limit | 66 | 66 | 81 | 66 | 66 | 81 |

With both, the p99 of commands was 68 to 78, 71 to 80 and 85 to 90 ms. One barrier run at c had a p99 of 240 ms; the other builds had
similar outliers on this shared machine.

## What makes it safe

Each rule was removed in turn and run against 300 seeds of the simulation.

| Rule | Failing seeds without it |
|---|---|
| The follower waits for the leader's announced durable index, since the leader sends before it syncs | 112 |
| The follower's entry at that index has the current term | 15 |
| Only where two voters are a majority | 1 |
| The read index covers the announced index, since a follower may answer ahead of the leader's commit index | 79 |
| A new leader's read index is its last index | 105 |
| A majority confirms the term | 2 |
| No announcement while a membership entry is unapplied | 0 |

The last rule may be redundant, because majorities of consecutive configurations intersect. It stays, as it costs one slow commit per
membership change.

The plan was to make every barrier wait for the leader's last appended index. The larger of its commit index and its announced index is
enough. With five voters nothing is announced, so a barrier there does not wait for uncommitted entries.

Raft has no call that raises a follower's commit index. The core steps a heartbeat that it builds itself, and drops the response.
