# The advised rebase dropped the revert of a revert

**Found by** a model tester of submits.

**Symptom.** A change and its revert had landed as copies. A refused submit that made the change again advised `git pull --rebase`, which lost that commit.

**Cause.** Git omits every commit whose patch the upstream branch has had.

**Fix.** If the submit has copied commits or changes a path twice, the refusal advises `git rebase --onto` for exactly the unlanded commits.

**Test.** `TestAdvisedRebaseKeepsACommitThatRepeatsALandedPatch`.
