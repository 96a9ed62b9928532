# A tag captured `main`, and a branch below `HEAD` broke every clone

**Found by** a model tester of access (access 6 and 15).

**Symptom.** After any writer pushed the tag `main`, `git fetch origin main` gave his commit, and the product's own remedy published it. The branch `HEAD/x` made every fetch fail.

**Cause.** The server refused only the exact name `HEAD`, and names that start with `refs/`.

**Fix.** One check of new refs, for pushes, provisional pushes and replays, follows Git's lookup order. Markers make two concurrent creations conflict. Existing refs can be updated and deleted.

**Cost.** A second scan of the refs per creation. A branch and a tag can no longer share a name.

**Gap.** A model tester of the fix captured `git merge origin` with the tag `origin`, which is now refused too.

**Not done.** Advice still prints short names, which matters only for a ref from an import or an earlier release. The changelog has the command that finds those.

**Tests.** `TestNoNewRefShadowsABranchOrHead`, `TestAShadowingRefOfAnEarlierReleaseBlocksNoPushAndCanBeDeleted`.
