# A background job completed a mistaken recovery

**Found by** a model tester of recovery and import.

**Symptom.** An admin recovered a cut-off replica by mistake, and nobody used it. Its job that records awaited LFS objects committed a
command, so the working majority halted when the link returned.

**Cause.** Each task had to check for a pending recovery itself. That job, the migration of moves and the replay of provisional pushes did not.

**Fix.** The root contexts of the services are marked as background, so a new task inherits the mark, and `Propose` refuses such commands while a
recovery is pending. Only the sequencer, whose clients wait, removes the mark. A client's write that must wait for the replay or the migration
first completes the recovery with an empty command, or each would wait for the other.

**Cost.** After a correct recovery, provisional pushes stay in their office until the first write. Until then reads of an unmigrated repository
ignore moves, as without a majority, and a backup fails if an awaited object is still to be recorded.

**Tests.** `TestBackgroundCommandIsRefusedWhileARecoveryIsPending`, `TestProvisionalPushDoesNotCompleteARecovery`,
`TestPushCompletesARecoveryAndFollowsTheProvisionalPush`, `TestPushCompletesARecoveryThatDefersTheMigration`.
