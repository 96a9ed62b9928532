# SUB10: a replay merged conflicting renames

**Found by** a model tester of objects and replays.

**Symptom.** Two offices renamed one file differently, and the branch got both copies.

**Cause.** The replay accepted a delete that the branch already had, and the rest of each rename was a plain create.

**Fix.** An identical delete is an overlap, so the push diverges.

**Cost.** It also diverges if both offices merely deleted the same file, which Git merges cleanly.

**Test.** `TestReplayDivergesAfterAForcedUpdateOrAConflictingRename` and `TestMergeAgreesWithGitUnlessBothSidesDeleteAFile`.
