# One staged file made `status` and `submit -m` read the trees of 2,000 commits

**Found by** a model tester of the client's latest fixes.

**Symptom.** With 2,000 commits in a directory of 5,000 files, both took about 20 s instead of 1 s. Two unstaged edits took 4 s.
A clone without trees downloaded them one by one.

**Cause.** [The check for an interrupted switch](switch-interrupted-after-index-write.md) compared each changed directory with its version in each commit.

**Fix.** It compares the index's cached root tree with the commits' tree ids, and reads no tree. Unstaged files are again compared with older
commits only if a file is missing or may be truncated.

**Test.** `TestPlainEditsDownloadNoOlderTree`.
