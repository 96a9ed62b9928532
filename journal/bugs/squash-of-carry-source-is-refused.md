# A squash of a carry's source was refused

**Found by** a model tester of the client's fixes.

**Symptom.** After `lock --sync` on one local branch, a squash or cherry-pick of the source on another was refused. The first advice landed it without the asset.

**Cause.** [The check for a recommitted carry](squash-publishes-carry.md) compared only content.

**Fix.** A carry for another local branch does not count if the commit with its content is a `git causal merge --squash` of a third branch,
lists the carried revision in Git's squash message, or has that revision's author and date. The advice to rescue states its condition.

`git merge --squash` with `git commit -m` records no source. The commit counts as the source's if it has a version that only the source's
branch has, and none that only the carry's branch has: `TestStockSquashWithANewMessageIsAttributedByItsOtherFiles`.

**Left.** If the source changed only carried files, both squashes give the same commit, and the submit needs the advised `--land`:
`TestKnownIssueStockSquashWithANewMessageCountsAsAnotherBranchsCarry`.

**Test.** `TestSquashOrPickOfASourcePublishesWhatAnotherBranchCarried`.
