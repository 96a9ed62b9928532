# SUB5: a submit omitted a diverged ancestor

**Found by** a model tester of objects and replays.

**Symptom.** Provisional commit A diverged, and its child B was copied. A later submit of A, B and C was acknowledged without A.

**Cause.** The walk of unlanded commits stopped at the first landed one.

**Fix.** The walk stops only at real ancestors of the tip, and `partitionCommits` then removes the copied commits.

**Cost.** A clone that never pulls makes each submit look up all its earlier commits.

**Test.** `TestSubmitIncludesADivergedAncestorOfAReplayedCopy`.
