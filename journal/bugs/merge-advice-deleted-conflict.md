# The advice of a blocked merge looped on a deleted conflict

**Found by** the model test, seed 4101082.

**Symptom.** `git stash pop` conflicted in a file that the branch had deleted, and bob deleted it from disk. `git causal merge` advised a commit,
which failed with "nothing to commit", and then refused again.

**Cause.** A commit of that path has no change, and leaves the unmerged index entry.

**Fix.** For such a path the advice is `git add`.

**Test.** `TestMergeAdvisesTheRemovalOfADeletedStashConflict`.
