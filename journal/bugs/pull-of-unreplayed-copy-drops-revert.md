# The majority accepted a pull that dropped a revert through an unreplayed copy

**Found by** a model tester of the core. [The first fix](cherry-pick-taken-for-a-copy.md) was withdrawn for direct pushes.

**Symptom.** A cut-off replica rebased a submit. Its author reverted it, pulled, and pushed the merge to the majority, which accepted it without the revert.

**Cause.** Only the cut-off replica's journal recorded the copy.

**Fix.** A push is searched for unrecorded copies if one of its merges has the default message of a pull, and a second parent that is new to the server.
The copy must have its original's committer time. The server keeps that time, and a cherry-pick does not.

**Cost.** One read of each new merge, and of each new commit in such a push.

**Limits.** A merge with another message is not searched. Nor is a copy found if the majority has accepted its original on another branch during the partition.
`TestKnownIssuePushIsAcceptedIfItsPullOfAnUnrecognizedCopyDropsARevert` shows both. If that branch was pushed before the partition, the pull keeps the revert.

**Rejected.** The committer time alone would refuse a script's cherry-pick within one second. A commit header would give one submit different ids at two replicas.

**Test.** `TestPushIsRefusedIfItsPullOfAnUnreplayedCopyDropsARevert`. A cut-off replica now refuses such a merge too,
so `TestReplayOfAMergeThatDropsARevertDivergesUnlessItWasPushedWithOverwrite` rewords its merge to reach the replay.
