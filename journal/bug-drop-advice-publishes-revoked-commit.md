# The client's advice dropped a valid commit and published a revoked one

**Found by** a model tester of the core's fixes. Bob had pulled Carol's revoked provisional push, which built on his commit. His submit advised a rebase that dropped his commit and copied hers.

**Cause.** `refuseRemovedCommits` counted his commit as removed by force, because another branch had accepted it.

**Fix.** No rebase is advised if a commit that left the remote-tracking ref was never accepted. The remaining advice reaches the server's check.

**Limit.** The first line still names a forced push. Ignoring such commits could republish what a forced push did remove, and was not tried.

**Test.** `TestAdviceOmitsARevokedCommitAndKeepsTheSubmittersEarlierOne`.
