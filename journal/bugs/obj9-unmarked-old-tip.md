# Old tips were served without the stale mark

Found by model testers of object replication and of histories. A replica that could not pull a large push answered "Already up to
date" without the mark, and the clone then got the lock on the old version.

**Cause.** The listing swallowed the failed pull, after the fetch had been recorded as contact.

**Fix.** A listing says whether it left a tip out. The fetch lists once before it records the contact, and again for the reply. If
only the second listing fails, the fetch is refused. `revisions/missing` has the mark too.

**Cost.** One more listing in memory per fetch. A fetch that is refused midway still counts as contact, like any fetch that fails
after its advertisement.

**Test.** `TestOlderTipIsMarkedAsStaleAndDoesNotCountAsAFetch`.

**Rejected ideas and surprises.** Recording the contact after the listing, as proposed, would count the edits in between as
fetched. A lost tip is not marked, since no fetch could count as contact again.
