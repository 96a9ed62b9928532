# The advice for a diverged submit dropped its author's revert

**Found by** a model tester of the core.

**Symptom.** A provisional submit was rebased, and diverged. Its author reverted one of its commits and ran the notice's commands with
stock Git. They merged the copies with the originals, and the branch got the reverted file.

**Cause.** Only a successful replay recorded the copies, so `refuseLostReverts` knew of none.

**Fix.** `keepDiverged` records them too. A copy counts only as an ancestor of a tip, so the submit does not count as landed.
The push is refused, and `git causal merge` corrects the merge.

**Limit.** By reading, a merge of two copies without their original is not checked, like that of a cherry-pick.

**Test.** `TestMergeOfADivergedSubmitCannotDropItsRevert`.
