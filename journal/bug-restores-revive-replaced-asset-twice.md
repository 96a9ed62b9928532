# Two restores with `--overwrite` bring a replaced asset back at two paths (open)

**Found by** the model test, seed 4101092.

**Symptom.** A move put asset b over asset a, and b then moved on to another directory. Two users with stale edits of a rescued them, and each ran
the advised `restore --overwrite`. Carol's version went to b's new path, and alice's to a's old one. Both landed, so `main` has a twice. No edit is lost.

**Cause,** from the log only. Carol's restore follows the later moves of a's path, although those moved b. Alice's version was itself a move of a,
and her restore stays at the old path. Carol's was still uncommitted, so the check for a second copy could not see it.

**Attempt.** Two reductions by hand, to 19 and 24 steps, passed. No fix was built.
