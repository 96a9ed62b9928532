# Two restores with `--overwrite` bring a replaced asset back at two paths (open)

**Found by** the model test, seed 4101092.

**Symptom.** A move put asset b over asset a, and b then moved on to another directory. Two users with stale edits of a rescued them, and each ran
the advised `restore --overwrite`. Carol's version went to b's new path, and alice's to a's old one. Both landed, so `main` has a twice. No edit is lost.

**Cause.** Carol's version was rescued from a conflict of `git stash pop`, and such a rescue does not record the version's base. `stepBack` then takes it
for the last asset that left the path, which is b. Alice's restore knew its base, and stayed at a's path. Carol's was still uncommitted, so the check for a second copy could not see it.

**Attempt.** Two reductions of the model script by hand passed; the test below has only carol's part. No fix was built. One would record the conflict's
base blob in the rescue commit, and start the trace at the link with that content. Until then, `restore` names the file that it would replace, and `--to` chooses another.

**Test.** `TestKnownIssueRestoreOfAStashConflictFollowsTheAssetThatReplacedIt`.
