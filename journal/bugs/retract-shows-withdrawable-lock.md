# A lock that a retract's reply had shown was withdrawn

**Found by** a model tester of the core, through the API.

**Cause.** The reply has the file's chain and lock. It comes from a write session, which wrote no marker that the user had seen the lock.

**Fix.** If the reply has the caller's own lock, the replica writes that marker first. It omits the lock if that fails, or if the lock is gone by then.

**Test.** `TestLockInTheReplyOfARetractIsNotWithdrawn`.
