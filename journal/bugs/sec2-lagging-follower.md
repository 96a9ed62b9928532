# A lagging follower served objects to a revoked token

**Found by** the developer who fixed [SEC2](sec2-revoked-token.md).

**Cause.** A fetch or an LFS download by object id reads no replicated state, so it took no read barrier.

**Fix.** Both authorize after a barrier. An LFS download reuses one that began within the last second, if the local state has the object's record.

**Cost.** One round trip to the leader per fetch, and about one per second of each download stream. Between a cut and its detection, these requests wait as other reads do.

**Limit.** For up to a second after a revocation, a follower can serve LFS objects that were pushed before it. A barrier per object was rejected:
by calculation, 8 transfers at a round trip of 80 ms would download 100 objects per second.

**Test.** `TestLaggingReplicaServesNoObjectToARevokedToken`.
