# A submit with an unpushed merge undid a pushed revert

**Found by** a model tester's seeded fuzzer of daily work.

**Symptom.** A carry brought a sidecar setting that `main` had since reverted. The user edited the asset and updated their branch by a merge. Someone
merged `main` into that branch, and the user's submit brought the setting back without a conflict.

**Cause.** A submit rebases linear commits, and merges any others. That merge lacked the search for incoming reverts that `git causal merge` has.

**Fix.** It now has it, and refuses with the advice to merge.

**Test.** `TestSubmitOfAMergeWithACarriedSettingConflictsWithItsPushedRevert`.
