# `submit -m` committed what another command had done meanwhile

**Found by** a model tester of the working copy, who paused the submit while it read a large asset.

**Symptom.** With exit 0: a `git switch` published a private branch. With a commit hook, a `git pull` or a `lock --wait` was reverted on the server.
A conflict of `git stash pop`, or a rename of the asset, became a published delete.

**Cause.** The commit was the difference between the index after the hashing and `HEAD` from before it. No guard saw that difference.

**Fix, rejected options and cost.** [A commit has exactly what was planned](../planned-commits.md).

**Tests.** `TestServerGainsOnlyChosenChangesWhateverRunsBesideACommand`, `TestSubmitPushesOnlyTheChangesOfAHookThatAreWithinItsSelection`.
