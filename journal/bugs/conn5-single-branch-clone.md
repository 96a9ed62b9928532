# In a single-branch clone, a user was behind their own edit

**Found by** a model tester of clients and connectors.

**How it showed.** After a stock push to a new branch, `unlock` reported unpushed edits, and `git lfs lock` a newer edit by the same user.

**Cause.** Pushed means reachable from a remote-tracking ref, and Git writes none outside `remote.NAME.fetch`.

**Fix.** `setup` adds the refspec for all branches, with the filter that limits a plain fetch to the followed ones. For any other narrow refspec,
the remote helper writes the ref after an accepted push.

**Cost.** An existing single-branch clone needs `git causal setup` again before its pulls of other branches are tracked.

**Test.** `TestSingleBranchCloneKnowsWhatItPushedAndPulled`, `TestPushOutsideTheFetchRefspecCountsAsPushed`.

**Failed attempts and rejected options.** An exact refspec per pushed branch was rejected: every fetch fails once that branch is deleted.

**A fault of the first fix,** found by a model tester of connectors. The filter followed only the first exact refspec, so every fetch failed after
`git remote set-branches --add`. It now follows each (`TestSingleBranchCloneFetchesAnAddedBranch`).
