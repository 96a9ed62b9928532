# The rebase that omits a revoked commit silently dropped an earlier one

**Found by** a model tester of the core's fixes. Carol's revoked provisional push built on Bob's commit. After the advised rebase, Bob's branch lacked both.

**Cause.** The rebase omits every unlanded ancestor of the revoked commit, and the refusal named none.

**Fix.** The refusal lists them, and says to cherry-pick one's own. It prints no complete command, since they can be the revoked user's.

**Test.** `TestAdviceOmitsARevokedCommitAndKeepsTheSubmittersEarlierOne`.
