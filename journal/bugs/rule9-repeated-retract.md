# A repeated retract voided a later edit

**Found by** a model tester who checked recorded requests against the promises. A retract found nothing to void. A copy of it with the same
request id arrived after the next push, and voided that edit.

**Cause.** An accepted request that wrote nothing stored no outcome, except a lock request. A release of ids that were all gone and the
registration of a pushed branch had the same gap.

**Fix.** Every accepted request with an id stores its outcome, from a current view. A dry run does not, since its repetition changes nothing.

**Cost.** Such a request takes a write besides its barrier.

**Test.** `TestRepeatedRetractThatFoundNothingVoidsNoLaterEdit`.
