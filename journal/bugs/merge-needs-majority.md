# The merge that a cut-off replica advised needed a majority

**Found by** a model tester of submits.

**Symptom.** The replica refused a push for a dropped revert and advised `git causal merge`, which failed as offline.

**Cause.** The command first reconciled the user's locks, and stopped at `no_quorum`.

**Fix.** It continues, as a submit does. The push of the result is checked as any other.

**Test.** `TestMergeCorrectsADroppedRevertInACutOffOffice`.
