# A sync of another file undid the choice in an unpushed merge

**Found by** the model test, seed 4101072 (`carried-unneeded`).

**Symptom.** A user took the head of a scene with `lock --take`, and then chose the branch's pushed version with `merge --theirs`. A `lock --sync` of
another file put the carried version back without a message. `submit --overwrite` then published it over the edits that the user had chosen.

**Cause.** A sync takes the held files again in a new carry, and merges the user's commits with it. The chosen version equaled the one in the merge base,
so the plan took the carry's. A submit that omits an unedited carry repeats the user's merges, and its plan did the same.

**Fix.** `newCarryResolver` keeps the user's version of an edited carried file in both merges. The merge still discards a link, so the push still needs `--overwrite`.

**Test.** `TestSyncKeepsTheChoiceOfAnUnpushedMerge`.

**Failed attempt.** With only the sync corrected, the working tree was right and the submit published the carried version.

**Rejected.** A separate commit that restores the choice would also publish an accidental discard of a stock merge, without `--overwrite`.
