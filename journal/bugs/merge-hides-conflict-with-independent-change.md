# A merge resolved a conflict of Git by undoing another user's change

**Found by** a second model tester of submits.

**Symptom.** A user made a change, then undid it and edited the adjacent line. Another pushed the first change independently. Git
reported a conflict, but `git causal merge` resolved it and undid the second user's edit or delete.

**Cause.** `mergeFileSeries` required the proof by cherry-pick only where Git's merge was clean.

**Fix.** Without that proof, Git's conflict stays. `git causal submit` and `sync` then merge instead of rebasing, which shows it.

**Cost.** A further edit of the lines of a commit that the other side has squashed is a conflict too.

**Test.** `TestGitConflictWithAnIndependentIntermediateVersionIsKept`. `TestRandomSubmitsLeaveTheContentThatUsersSent` requires the refusal.
