# Withdrawals, cancellations, releases and queues ignored a sidecar's group

**Found by** a model tester of the core.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A lock was withdrawn after its holder had pushed a `.meta` edit with it | Only the owner's link count showed a use | A `SidecarChange` after the grant shows one too | `TestLockThatASidecarsEditHasUsedIsNotWithdrawn` |
| A request for a sidecar took the lock after its cancellation | The late check reads the owner's key | A cancellation writes both keys | `TestCancellationOfASidecarStopsAnEarlierRequestForIt` |
| A lock request panicked after the release of a sidecar's own lock | A release did not rewrite `SidecarChange`, so an old check was reused | Releases and withdrawals write through `FileID.WriteRecord` | `TestLockIsGrantedIfItsOldViewLacksTheReleaseOfASidecar` |
| A wait answered `is_turn` while another user held a sidecar | It read only the owner's record | It reads the sidecars' too | `TestItIsNoWaitersTurnWhileAnotherUserHoldsASidecar` |
| A retract was refused with `cannot join scope` | A later edit of a sidecar had no message, and the default was that of scopes | It has one, with its cure | `TestRetractOfAMoveNamesTheLaterEditOfItsSidecar` |
