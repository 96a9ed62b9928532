# The rebase advice for a diverged push could publish a removed commit, or end in a conflict

**Found by** a tester of the operator's tools.

**Symptom.** With an uncommitted edit the rebase refused to start, and the next line pushed the removed commit.
With two notices, the last command rebased the other office's commits onto themselves.

**Cause.** Each line assumed that the previous one had succeeded, and that no earlier notice had moved the local branch.

**Fix.** The push is joined to the rebase with `&&`. The local branch is rebased after the last notice, and only if it contains the diverged revision.

**Rejected.** `--autostash`: the rebase detaches HEAD at an older commit, where the stash may not apply, and still exits with 0.

**Test.** `TestAdviceForARewrittenBranchIsSafeWithUncommittedChangesAndTwoNotices`.
