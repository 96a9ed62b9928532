# The advised merge dropped a pushed revert of a cherry-picked commit

**Found by** a model tester of submits.

**Symptom.** The trunk had a cherry-pick from a branch, which then reverted a part of it. Its refused submit advised `git causal merge`, which lost the revert.

**Cause.** Merges of two published branches were left to Git, so that a revert on a release branch would not spread.

**Fix.** The client cannot tell those two cases apart, so the file conflicts.

**Cost.** A release branch that reverted a cherry-pick has a conflict when it merges the trunk.

**Test.** `TestMergeConflictsIfAPushedRevertMeetsACherryPick`.
