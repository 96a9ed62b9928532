# A holder overtook a waiter whom her locks did not block

**Found by** a model tester of the core's fixes. Alice held `a`, Carol held `c`, and Bob waited for both. Carol waited for `c` and `y`. Alice was granted `y`.

**Cause.** `findBlockedLeases` made Carol a successor of Bob in the queue of `c`, which she held herself.

**Fix.** A holder has no predecessor in its own file's queue. It stays a predecessor of later waiters: removing it from
the queue altogether would hide that they wait for it.

**Test.** `TestHolderIsNotBlockedByTheWaitersOfItsOwnFile`.
