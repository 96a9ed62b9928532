# A corrupt object in S3 was never repaired

Found by a model tester of connectors. Every download of it failed in that office, and `verify` blamed the bucket.

**Cause.** An S3 server checks its own checksums, so damage is a failed GET beside a successful HEAD. Only wrong bytes counted as
corruption.

**Fix.** A failed read starts a check. A copy that fails twice while the store still describes it counts as absent, is read from a
peer, and is overwritten. If no peer has it, it is read again, so a passing fault hides no only copy.

**Cost.** The first download still fails. The mark is in memory, so after a restart the next read finds the damage again.

**Test.** `TestUnreadableCopyIsReplacedFromAPeer`.

**Rejected ideas and surprises.** Setting the copy aside first, as for a directory, cannot work: the server cannot copy it either.
