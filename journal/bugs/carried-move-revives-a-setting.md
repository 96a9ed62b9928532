# A merge drops the revert of a setting that came with a carried move (open)

**Found by** a model tester of the client, with a seeded fuzzer.

**Symptom.** Bob changes an asset and its setting on `props`. Carol carries both, and moves the asset on another branch. Alice takes that move on `main`, and reverts the setting.
`git causal merge props` then exits with 0, and brings the setting back. Without the move, the revert is kept.

**Cause, by reading.** No commit of `main` has the setting at the old path, so neither the check for undone changes nor `mergeIntoDestination` sees that it had the edit.

**Not fixed.** No change was tried.

**Test.** `TestKnownIssueMergeDropsTheRevertOfASettingThatCameWithACarriedMove`.
