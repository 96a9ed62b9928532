# The push that `recover --discard-absent` advised failed in a partial clone

**Found by** a model tester of the operator's tools.

**Symptom.** `git fetch origin ID && git merge ID && git push` ended with `missing object` if the commits had two edits of an asset. A second push worked.

**Cause.** The pre-push hook of Git LFS reads the blobs of all commits that no remote-tracking ref has, and fails at the earlier version, which the clone had not downloaded.

**Fix.** The advice has `--no-verify`. The server has the LFS objects of those commits, and refuses a push whose objects it lacks.

**Dropped on paper.** `git fetch --no-filter` downloads nothing if the clone has the commit already.

**Test.** `TestDiscardReportsABranchThatWasFastForwardedAndDeletedBeforeTheLostPush` runs the advice in a partial clone.
