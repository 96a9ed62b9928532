# `recover --discard-absent` did not report a merged and deleted branch

**Found by** a model tester of the core.

**Symptom.** A lost commit had merged a stored branch, which was then deleted. After the discard no ref had its commits, and the output did not name them.

**Cause.** `Kept:` lines left out all that a retired tip reaches.

**Fix.** The command names each branch that was deleted since the first lost push, if the store has its tip and its trunk does not.
The parents of a lost commit are unknown, so the admin decides whether to merge it.

**Test.** `TestDiscardReportsADeletedBranchThatALostCommitHadMerged`.
