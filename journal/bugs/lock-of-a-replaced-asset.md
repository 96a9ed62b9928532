# An asset that a directory had replaced could not be locked

**Found by** a model tester of plain use.

**Symptom.** The refused submit advised `git causal lock PATH`, which answered "matches no pushed file".

**Cause.** The argument resolved to the directory in `HEAD`, and was expanded only to the base revision's files below it.

**Fix.** The expansion includes the base revision's file at that path. A mergeable one is skipped, as in any directory.

**Test.** `TestLockSelectsAnAssetThatADirectoryHasReplaced`.
