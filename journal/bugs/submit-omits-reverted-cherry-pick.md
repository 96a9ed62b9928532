# A submit omitted a commit that another user had cherry-picked and reverted

**Found by** a model tester of submits, by reading the code.

**Symptom.** `git causal submit` succeeded, and the branch lacked the change.

**Cause.** The client's rebase omitted every commit with a copy on the branch. For the server, only a submit or a replay makes a copy.

**Fix.** `findLandedCommits` does not count another user's cherry-pick if the commit would change the branch again.

**Limits.** It still omits a commit that would also change an unmergeable file again.

**Test.** `TestRebuiltSubmitKeepsACommitThatAnotherUserPickedAndReverted`.
