# Two restores with `--overwrite` bring a replaced asset back at two paths

**Found by** the model test, seed 4101092.

**Symptom.** A move put asset b over asset a, and b then moved on to another directory. Two users with stale edits of a rescued them, and each ran
the advised `restore --overwrite`. Carol's version went to b's new path, and alice's to a's old one. Both landed, so `main` has a twice. No edit is lost.

**Cause.** Carol's version was rescued from a conflict of `git stash pop`, and such a rescue does not record the version's base. `stepBack` then takes it
for the last asset that left the path, which is b. Alice's restore knew its base, and stayed at a's path. Carol's was still uncommitted, so the check for a second copy could not see it.

**Fix.** The rescue commit has a `Causal-Conflict-Base` trailer for each incoming version, with the blob of the conflict's base. If the chain has that content, and no later
link moves that asset away, the restore stays at the version's own path. The base still counts as unknown for the other checks, because a side of a conflict can be another asset.
A rescue by an older client has no trailer, so its restore still names the newcomer and asks.

**Rejected.** Reading the base from `refs/stash`: users drop the stash after a rescue, and a rebase has none. Two earlier reductions of the model script by hand passed.

**Test.** `TestRestoreOfAStashConflictKeepsTheAssetThatReplacedIt`, which has only carol's part.
