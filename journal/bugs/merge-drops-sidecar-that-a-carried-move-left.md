# A merge dropped a sidecar that the carry of a move had not taken

**Found by** a model tester of the client.

**Symptom.** `lock --take` said "Not taken" for the conflicting sidecar of a moved asset. The later merge kept this branch's version without a conflict.

**Cause.** A carry that changes a sidecar counted as having merged it. The carry of a move creates it at the new path, even with the branch's own content.

**Fix.** `isMergingCarry` requires the carry's parent to have the sidecar at that path.

**Cost.** If the carry of a move did merge the sidecar by line, and Git's later merge conflicts, the user resolves that conflict.

**Test.** `TestSidecarThatACarriedMoveDidNotTakeConflictsInTheMerge`.
