# An abort removed an unrelated commit

**Found by** a model tester of the client's fixes.

**Symptom.** After a conflict in a cherry-pick of several commits, `git reset --hard` and one new commit, the advised abort dropped that commit.
Its moves and message were only in the reflog.

**Cause.** Any one unpushed commit counted as the conclusion of the stopped step.

**Fix.** The abort refuses after every move of `HEAD`, and prints `--quit` and `--continue`.

**Rejected.** A comparison of author or message with the step: `git commit -m` leaves no such evidence for a revert.

**Cost.** To cancel a sequence after `git commit`, the user runs `--quit` and resets the branch.

**Left.** After a stock push during the conflict, with no later commit, the abort rewinds below the pushed steps, as Git does. The server keeps them.

**Test.** `TestAbortOfAResetCherryPickKeepsAnUnrelatedCommit`.
