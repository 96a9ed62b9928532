# A rescue squashed a merge and kept a file that the merge could not land

**Found by** the model test, with seed 9950015.

**Symptom.** The push took the file for a new one, and the scope had the asset at two paths.

**Cause.** The squash omitted the merge's conflicts, but not a file that was behind. Only a merge that stayed whole checked for those.

**Fix.** Both check first, and the fallback that squashes the whole branch drops the same files.

**Test.** `TestRescueThatSquashesAMergeSetsAsideItsOtherRefusedFiles`.
