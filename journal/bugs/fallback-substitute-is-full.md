# A full replica can fall back to a peer that is full too (open)

**Found by** a model tester of the core's fixes. Of five voters, a and c were at their disk reserve, and c's substitute was paused.
For fetches and carries, c relayed a's "disk is full". It also relayed a's old refs, marked as stale. Two healthy peers were running.

**Cause.** `TrySubstitutes` in `internal/server/objectsync/fulldisk.go` takes the first reachable member that is not a learner, and any HTTP reply ends its loop.

**No fix has been tried.** The fallback could skip peers that lack space, or try the next peer after such a refusal. Until then, use a replica that has space.

**Test.** None.
