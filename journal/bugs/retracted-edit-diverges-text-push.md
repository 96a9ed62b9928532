# A retracted edit made other users' text pushes diverge

**Found by** a model tester's recorded load.

**Symptom.** Another office pushed an asset edit to a branch, and retracted it. A provisional text push to that branch diverged, and its cause named the asset.

**Cause.** The replay's merge got the check of a user's merge, which may not keep a void version. A submit's identical merge is checked only in the submit's files.

**Fix.** `chain.Push.ReplayMerges` gives a replay's merges the check of a submit's.

**Test.** `TestReplayMergesTextIntoABranchWithARetractedEdit`.
