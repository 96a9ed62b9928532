# The advice for a diverged push published commits that a forced update had removed

**Found by** a model tester of the core.

**Symptom.** A provisional push built on a commit that another office then removed. The notice's two pulls and its push brought
that commit back. For a deleted branch the second pull failed.

**Cause.** One advice served every cause.

**Fix.** The record has `is_rewritten` and `base_revision`. For a forced branch the advice rebases exactly the push's commits, on a
detached HEAD. For one that was deleted, or created provisionally and then rewritten or created in another scope, it names a new branch.
Each notice covers one push, so they are listed oldest first.

**Rejected.** A rebase of the local branch pushes nothing from a clone that lacks the commits, and then deletes their ref.
`git pull --rebase` depends on the reflog. The time alone does not order the notices, since the state keeps whole seconds.

**Limits.** Records of earlier releases, and those of a branch that is forced after the replay, have the merge advice.

**Tests.** `TestAdviceForARewrittenBranchPublishesOnlyTheDivergedCommits` and `TestAdviceForADeletedBranchKeepsTheCommitsOnANewBranch`.
