# `lock --wait` defeated `git push --force-with-lease`

**Found by** a model tester of the client.

**Symptom.** After a wait that timed out, a forced push with a lease dropped a commit that the user had never seen. The wait also
downloaded objects that `lfs.fetchexclude` excludes.

**Cause.** The waiter's prefetch moved the remote-tracking ref, and had its own download path.

**Fix.** The prefetch, which no release had, is removed.

**Cost.** The sync after a long wait downloads all that the branch gained meanwhile. The handoff times in docs/performance.md were measured with the prefetch.

**Test.** `TestExpiredWaitKeepsTheLeaseOfAForcedPush`.
