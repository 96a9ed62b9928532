# A voter that reboots behind one cut link does not finish its rejoin (open)

**Found by** a model tester of the core's fixes. Only the link a-c was cut, and c rebooted. It rejoined as a learner, and served
nobody until the link returned. The cluster ran on two voters meanwhile.

**Cause.** `CatchUp` starts with a read barrier, whose caller must itself hear from a majority of the voters. A learner does not count, so c needs both a and b.

**No fix has been tried.** The leader could confirm the round for a non-voter. Using only the leader's applied index
would need a proof that a deposed leader cannot make the learner miss objects.

**Test.** `TestKnownIssueVoterRebootedBehindACutLinkIsNotReady`.
