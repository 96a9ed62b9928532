# A name that starts with a backslash made commands loop forever

**Found by** a model tester of the working copy.

**Symptom.** After `git add` of `\temp\log.txt`, `unlock`, `merge`, `lock --sync` and `submit` never ended.

**Cause.** The file's key starts with `/`, and the walk to its parents waited for `path.Dir` to return `.`.

**Fix.** The walk uses `gitrepo.GetParent`, whose result is always shorter.

**Test.** `TestScanEndsWithAStagedNameThatStartsWithABackslash`.
