# A voter that reboots behind one cut link did not finish its rejoin

**Found by** a model tester of the core's fixes. Only the link a-c was cut, and c rebooted. It rejoined as a learner, and served
nobody until the link returned. The cluster ran on two voters meanwhile.

**Cause.** `CatchUp` starts with a read barrier, whose caller must itself hear from a majority of the voters. A learner does not count, so c needs both a and b.

**Fix.** A learner asks the leader to run the barrier, and then applies the log up to the index that the leader had applied after it
(`learnerbarrier.go`). That barrier begins after the learner's call and needs a majority, so a deposed leader cannot answer it from an old
state. The rules for a rebooted disk, for promotion and for votes are unchanged, so the argument for RAFT1 is too.

**Rejected.** Of two voters, the leader alone intersects every majority, so its reply might seem enough. But the other voter may still use the previous
member table, and win an election with the removed voter. The leader's applied index without a barrier proves nothing if it was deposed.

**Cost.** One more peer call, `/consensus/v1/barrier`.

**Test.** `TestVoterRebootedBehindACutLinkVotesAgain`, which replaces the expected failure. It ends by killing a, so c's vote is needed.
