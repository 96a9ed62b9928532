# An old tip was not marked as stale while its holder was down

Found by a model tester of object storage. One of two copies of a push was damaged, and the other replica was stopped. A pull at the
third said "Already up to date", and that clone later got the lock on the old version.

**Cause.** The listing took a tip for lost once a voter of every majority lacked it. That shows only that it has no majority.

**Fix.** The listing uses the repair's rule: a tip is lost only when every member has answered.

**Cost.** With a lost tip and a member down, a fetch of that ref is stale and does not count as contact.

**Test.** `TestTipThatOnlyASilentMemberMayHaveMakesTheListStale`.
