# A restore ignored uncommitted attributes

**Found by** a model tester of the client's fixes.

**Symptom.** With a `.gitattributes` that was only staged, `restore` staged an LFS asset as a plain blob.

**Cause.** The conversion read the attributes of `HEAD`.

**Fix.** It reads them as `git add` does: from the disk, and otherwise from the index.

**Test.** `TestRestoreAppliesUncommittedLFSAttributes`.
