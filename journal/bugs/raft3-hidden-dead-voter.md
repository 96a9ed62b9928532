# RAFT3: a rejoin beside an added voter left a dead voter

**Found by** a model tester of consensus.

**Symptom.** d was added and not started. c lost its disk and rejoined. One crash then stopped the cluster.

**Cause.** A lost disk's id stays in the configuration while dropping it would shrink the quorum below a majority of the configured voters.
That count included d, so c's old id stayed as a fourth voter.

**Fix.** An added member has `is_new` until it is first active, and does not count. No majority ever depended on it.
A member that an earlier release added and that has not joined lacks the flag: start or remove it.

**Test.** `TestRejoinBesideAVoterThatHasNotJoinedLeavesNoDeadVoter`.
