# A stock push of another commit than HEAD published a carry

**Found by** a model tester of clients.

**Symptom.** After `lock --sync`, `git push origin HEAD~:main`, or `git push origin main` from another branch, put another user's unfinished edit on the trunk.

**Cause.** The check could plan only the submit of HEAD. It also ran only while the working copy had a private branch, which an unlock on another branch drops.

**Fix.** It plans the submit of the pushed commit, in any clone that has made a carry. The advice pushes the copy without the carry.

**Cost.** One more request for each branch that such a clone pushes.

**Left.** Without setup, no code of the client runs.

**Tests.** `TestPushOfAnotherCommitThanHeadPublishesNoCarry`, `TestPushOfAnotherCommitThanHeadPublishesAnEditedCarry`.
