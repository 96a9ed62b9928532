# Cache replicas

## Problem

Every replica stored all LFS history, so a build farm needed as much disk as an office.

## Where the role lives

| Option | Result |
|---|---|
| Only in the replica's configuration | Peers cannot know it while that replica is down, and a learner would wait for it as a possible holder of a lost object. One line in a voter's file would delete data |
| Only in the member table | The capacity is a property of the machine, and an empty replica opens its store before it has the table |
| Both (chosen) | The table has the role, the file the capacity. A mismatch ends the process, and nothing is evicted before the table confirms the role |

Consensus treats a cache as any reader, so its log comes from the leader.

## Decisions

- Eviction is by last read, in an index in memory that a start rebuilds from modification times. Storing each read's time would cost a write per download.
  The index is a list of its own, because eviction must make room before a write, and spare a provisional push's objects until its journal has them.
- An object above the capacity is still stored and then evicted first, so its readers share one fetch and it displaces nothing.
- A cache reports its copies in searches, so it serves a neighbour, and voters can rescue an object from it. No copy of it counts in `IsDurable`, or spares a client an upload while there is a majority.
- Small uploads are not acknowledged from memory as at a voter. That limits stock git-lfs to 8 objects per round trip there.
- `recover` ignores a cache's later log. Otherwise it would name the cache as the replica to run at, and refuse that too.

## What a test found

With one of two voters' stores down, the batch API called an upload unnecessary: the search failed, and a failed search meant "a record stands for the copies".
That holds only for objects with a record. The same mistake appeared for records from a backup (`restore-order.md`).

`TestCacheEvictionAndLostDisks` runs the fault test's unchanged checks with a cache of 1 MiB and an upload of half that every 100 ms.
