# An advised rebase undid another user's equal edit

**Found by** a second model tester of submits.

**Symptom.** A stock submit of a change and its revert was refused. The advised `git rebase --onto` dropped the change, and applied the
revert to another user's equal edit.

**Cause.** `formatUpdateCommand` advised a rebase even if the branch had changed a path that several submitted commits change.

**Fix.** It advises `git causal merge` there, which reports the conflict.

**Cost.** That advice needs `git causal`, and adds a merge commit.

**Test.** `TestAdviceForAChangeAndItsRevertKeepsAnIndependentEqualChange`.
