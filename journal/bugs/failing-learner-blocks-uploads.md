# An added voter whose store failed stopped LFS pushes in every office

**Found by** a tester of the operator's procedures. Three voters shared a bucket, and a fourth was added with a mistyped secret key.
It stayed a learner, and every push of a new LFS file was refused as `no_quorum` until it was stopped.

**Cause.** Every reachable learner counted toward the majority of an upload, and a store without a known id counted as a distinct one.
Learners count so that an object that is acknowledged during `CatchUp` is still on a majority after the promotion.

**Fix.** An added voter runs `CatchUp` twice. Its pings report the end of the first pass, and only then does it count. The second
pass starts once every reachable peer has echoed such a ping, and so copies what was acknowledged without it. `CatchUp` also reads the
store's id, so that a failing store is not promoted in a cluster without LFS objects. A voter that rejoins with an empty disk counts as before.

**Dropped on paper.** Counting a learner only once it is promoted leaves the uploads during its copy on two of four voters. Counting it once
it has reported a store id fails for a reused name, and for a store that can be read but not written.

**What remains.** A store that fails between the two passes counts, like that of a voter which fails just after its promotion.

**Cost.** One more scan of the stores per added voter, and one field in a ping.

**Tests.** `TestAddedVoterRepeatsCatchUpOnceItsPeersCountIt` in `internal/consensus`, and `TestAddedVoterCountsOnlyAfterItsInitialCopy` in
`internal/server/objectsync`.
