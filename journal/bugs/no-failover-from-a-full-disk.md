# `git causal` did not fail over from a replica at its disk reserve

**Found by** a model tester of the core.

**Symptom.** `submit` said "use another replica" although the clone knew two healthy ones, and with an LFS file only after 72 s.
`lock --sync` of another branch's edit said "You are offline".

**Cause.** A push moved to another replica only if an API request failed too, and a full replica answers those. Every `unavailable` counted as offline.

**Fix.** An upload or push that a full disk refuses is repeated at the next replica that has a majority, for the rest of the command.
A small upload no longer falls back to Git LFS after that refusal. A lock that still fails names only the disk.

**Rejected.** Skipping a full replica in the helpers' probe would also cover stock Git, but would send all of that office's LFS downloads across a link.

**What remains.** Stock `git push` does not fail over. A large upload fails over only after the retries of Git LFS. While the replica has a provisional push,
`git pull` there gets the older tip without a warning. The pages `chain` and `unlanded` answer 500 while it lacks their commits.
A submit does not fail over if the replica cannot replay a provisional push to its branch, because the refusal of `waitForEarlierPushes` lacks `DiskFullSuffix`.
In 4 of 9 runs, that submit stopped earlier, with "Not a valid commit name" from `git merge-base`. By reading, `rebuildSubmit` falls back to the committed tip, which that replica cannot serve. What selects the outcome is unknown, so it has no test.
The stock push, the pull and the pages have expected failures in `test/e2e/knownissue_reserve_test.go`.

**Test.** `TestSubmitFailsOverFromAReplicaWhoseDiskIsFull`.
