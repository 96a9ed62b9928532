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
