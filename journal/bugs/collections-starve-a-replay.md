# A loop of garbage collections starved a replay

**Found by** a CI run under load, in `TestGarbageCollectionDuringTheReplayOfLargePushesFinishes`.

**Cause.** Each collection raises `GCEpoch` twice on every replica. A replay that spans a new epoch conflicts, and replicates its pack again.

**Fix.** A replica starts to collect a repository only between two replay commands. `causald gc` waits for every replica, so a loop of them pauses
on the others too. The wait comes before the prune takes its slot: a replay waits for that slot, so a later wait would deadlock.

**Left.** An ordinary large push has no such turn, and repeats its replication after each collection.

**Tests.** `TestGarbageCollectionWaitsForTheRunningReplay` fails without the fix. The cluster test has no limit on collections again. On an idle machine it
also passes without the fix.
