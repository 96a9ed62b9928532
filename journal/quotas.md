# Quotas per user

## Problem

Every replica keeps all live locks in memory, about 1 kB each. One script that never unlocked took all replicas past their memory, and they
crashed in a loop, since a restart loads the same locks. Ten thousand watches of one user over 213,000 locks stopped grants for 10 s. The existing gates bound
only concurrent requests, and gave one user 16,384 watches.

## Counting a user's locks

| Option | Why not, or why |
|---|---|
| A counter record in each grant's read set | Exact, but all of a user's grants and releases conflict with each other. Each conflict costs a trip of 81 ms |
| A counter that the apply checks | Exact, but the apply then makes a decision and needs a second kind of refusal. It only compares versions today |
| A scan of the user's locks at each grant | Linear in the live locks |
| A sum over the overlays at each grant | Up to 48,000 writes for each |
| A tally derived in memory (chosen) | Each base has an exact tally of its locks, and each overlay the net change of its writes. A read is three map lookups. Nothing is stored, so there is no migration, and an error in a change lasts only until the next merge |

The tally is in no read set, so concurrent requests could each take what remains: 8,192 open requests of 100 paths are three times the quota. So a replica reserves
what a user's undecided requests may add. Refusing on that sum would be wrong, because a request that has committed and not yet returned counts twice. A request that fits alone and not beside
the reservations therefore waits for their outcomes. A hundred concurrent requests of two files get exactly a quota of 50. Requests at different replicas can still
each take the remainder, so the bound is the quota times the number of replicas.

Path bytes have a quota of their own, because a path of 4,096 bytes costs many times the memory of an ordinary lock.

The same tally counts queue entries and refs: see [the independent check](independent-fault-check.md).

## Rate and watches

Both are per replica, since they protect that replica's cores, and need no replicated write. Transfers and Git requests have no rate: a bulk edit
uploads thousands of objects a second, and the budget already shares cores fairly. A refusal is delayed by 0.5 s, so a script that repeats at once
sends two requests a second per connection.

The defaults are choices, not measurements: 250,000 locks and 40 MiB permit the largest documented request, and 1,000 requests a second is a quarter of the whole studio's peak.

## Pacing

The quotas alone missed the target for the other users' grants, a p99 of one trip + 30 ms: 96 ms in a and b, and 111 ms in c. The code showed two causes.
A full bucket admitted 5,000 requests at once. And up to 256 lists and 100 initial views of all locks were copied to sockets at once, which happens outside the budget.

So a user's admitted requests now start at no more than twice the quota's rate, and their long replies share 128 KiB per request of that rate, about 1 Gbit/s.
A watch is paced only until its view is current, so pacing never delays a release. `locks/verify` is paced and never refused. Two options were rejected without a measurement:
a smaller bucket refuses honest bursts, and a limit on concurrent lists lets one slow machine block a farm that shares its user.

Three replicas had 4 cores each, `tmpfs`, and packet-level links of 66, 81 and 140 ms, on a 32-core virtual machine. One user held 210,000 locks and flooded one replica for 12 s.
Another user in each office took 10 locks a second, so a p99 is the second slowest of about 120. Builds without and with pacing alternated, with at most 0.2% of the CPU time stolen.
The paced runs had [another cluster](degraded-replicas.md#on-an-idle-machine) beside them, on other cores. Cells are the p99 in ms of the three runs in order.

| Flood | Pacing | a | b | c | Target |
|---|---|---|---|---|---|
| None | Without | 72, 74, 77 | 73, 77, 77 | 90, 93, 89 | |
| | With | 78, 73, 74 | 79, 79, 73 | 89, 91, 89 | |
| Requests for a held file at a, on 4,000 connections | Without | 236, 270, 201 | 132, 164, 113 | 140, 158, 133 | Missed |
| | With | 102, 151, 93 | 98, 86, 77 | 116, 95, 114 | **Missed** in 5 of 9 cells |
| New locks at b, on 4,000 connections | Without | 81, 83, 84 | 154, 208, 130 | 92, 95, 95 | Missed in b |
| | With | 76, 75, 77 | 83, 91, 83 | 93, 96, 92 | Met |
| 10,000 watches at a | Without | 445, 449, 1,013 | 243, 232, 492 | 251, 242, 550 | Missed |
| | With | 85, 79, 78 | 75, 77, 82 | 90, 94, 95 | Met |
| Lists of all locks at a, on 2,000 connections | Without | 238, 162, 304 | 279, 122, 273 | 244, 149, 282 | Missed |
| | With | 75, 76, 75 | 78, 76, 77 | 93, 93, 88 | Met |

The p50 was 69 to 70, 70 to 72 and 85 to 86 ms in every case but one: lists without pacing raised it to 84–89, 83–84 and 96–101 ms.
The two floods of lock requests have short replies, so they show the pacing of requests by itself. The other two show both kinds together.

One cause of the remaining miss is [the flood's first second](lock-request-cost.md#the-flood-of-requests-for-a-held-file). [A later stall](lock-request-cost.md#both-targets-on-a-quiet-machine) was not traced.

Tests: `TestBurstOfRequestsStartsAtTwiceTheQuotasRate`, `TestLongRepliesOfOneUserShareARateAndShortOnesDoNotWait` and `TestPacedReplyEndsWithItsRequest`.
