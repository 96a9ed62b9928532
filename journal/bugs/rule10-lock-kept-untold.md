# Locking another file kept a lock that its user was never told of

**Found by** a model tester of the journal's known limits. After a lock request of unknown outcome, `git causal lock` of another file made
the first lock permanent, and no output named it.

**Cause.** Every command lists the user's locks in the background. The server takes a list for telling the user, and the client printed nothing of it.

**Fix.** The client names each lock of this working copy that neither its ledger nor Git LFS's cache has. The list runs beside the command's own
request and can overtake its reply, so the requested paths are left out.

**Test.** `TestLockOfAFailedRequestStaysOnceItIsShownAndIsThenNamed`.
