# The client's advice dropped a valid commit and published a revoked one

**Found by** a model tester of the core's fixes. Bob had pulled Carol's revoked provisional push, which built on his commit. His submit advised a rebase that dropped his commit and copied hers.

**Cause.** `refuseRemovedCommits` counted his commit as removed by force, because another branch had accepted it.

**Fix.** No rebase is advised if a commit that left the remote-tracking ref was never accepted. The remaining advice reaches the server's check.

**Later change.** The client now [asks whether this branch has had the commit](empty-submit-trusts-tracking-ref.md), and the server recognizes the copy, so this advice is gone.

**Test.** `TestAdviceOmitsARevokedCommitAndKeepsTheSubmittersEarlierOne`.
