# At an older server, `resend` said that nothing was lost

**Found by** a model tester of mixed versions. Undoing an upgrade by a restore gives such a pair.

**Symptom.** After a restore, the client printed "Nothing to resend" and stored the new epoch, so it never checked again.

**Cause.** The query has a field that 697aad8 ignores. The reply repeated the query without it, and the client took the mismatch for "stored".

**Fix.** Each such batch includes a commit that no server has. Unless the reply repeats that query exactly, the client refuses and keeps the old epoch.
A route that the server lacks now also advises an upgrade.

**Rejected.** Refusing only a reply with unknown entries: a lost deletion gives an empty one.

**Tests.** `TestResendKeepsLostCommitsAtAServerThatIgnoresQueriesOfRefs`, `TestUnknownRouteAdvisesAnUpgrade`.
