# A stock lock request has no revision and no version (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

**Symptom.** Without `setup`, a clone that has fetched an edit and not merged it gets the lock. And a request that a proxy delayed takes a lock that its user has since released.

**Cause.** The request has only a path and a ref name.

**The stale file has no known fix.** A `git merge` after the fetch can send nothing, so a current and a stale clone send the same requests.
[working-copy-locks.md](../working-copy-locks.md#a-fetch-that-was-never-merged) has the options. The stale edit's push is refused.

**The delayed request may have one, which was not built.** A single request cannot be told from a new one, but the server could redirect it with 307 to a URL
that has the current version. A client that has given up does not follow, and a delay of the second request is detected. Through a proxy, git-lfs 3.3.0 and 3.7.1 both
followed such a redirect and got the lock. It adds a round trip to the replica, and other clients of the locking API were not tried.

**Tests.** `TestKnownIssueStockCloneLocksAStaleFileAfterAFetch`, `TestKnownIssueDelayedStockLockRequestTakesAReleasedLock`.
