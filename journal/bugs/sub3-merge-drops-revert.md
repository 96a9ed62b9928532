# SUB3: a second submit with a merge dropped the revert of the first

**Found by** two model testers, of the chain rule and of recorded histories. A third found it again without a merge commit: a push of the branch as a backup makes the server merge it.

**Symptom.** The server rebased commit A. Its author, or someone on the branch, reverted it. The author's next submit, which the
server merged, left A's change on the branch.

**Cause.** Git's merge base lacks A, so the side that added and reverted it seemed unchanged.

**Fix.** `treemerge.Merge` and `MergeLandedWork` in the client apply the copied commits to the base first. The state lists a
commit's copies on all branches, because the newest alone would forget the first of two. The client recognizes a copy by author,
date, message, committer and change. It leaves a cherry-pick between two published branches to Git, so a revert on a release
branch does not spread.

**Cost.** A merge in `git causal` also lists the commits of both sides.

**Test.** `TestRandomSubmitsLeaveTheContentThatUsersSent`, `TestCopyOnAnotherBranchHasLandedOnceThatBranchIsMerged`,
`TestMergeShowsTheConflictOfARevertWithALaterEditOfItsCopy` and `TestMergeOfTheTrunkKeepsItsRevertOfASubmitThatWasAlsoPushed`.
