# A repeated `git add` stopped `git lfs prune`

**Found by** a model tester of the scope and access fixes.

**Cause.** After `setup`, git-lfs 3.7.1 verifies unreachable objects. No push uploads a version that was staged and then replaced.

**Decision.** The setting stays, because it [protects the commits of a detached HEAD](j13-stock-prune.md). `--when-unverified=continue` prunes the rest.

**Test.** None for that option. `TestForcedPruneOfASparseCloneKeepsUnpushedEdits` runs the plain command again, and asserts how version 3.3 fails.
