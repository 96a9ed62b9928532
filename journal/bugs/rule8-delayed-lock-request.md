# A delayed request took a released lock again

**Found by** model testers of upgrades and of the journal's known limits: with `git causal` after a restore, and with stock git-lfs after `setup`.

**Cause.** After a restore, the clone still sent the version of its last release in the old epoch, which was above every new release. A stock request had no version at all.

**Fix.** The version now comes with its epoch, and one of another epoch counts as 1. For stock requests the proposed fix was to put that
version into the password. But `git lfs unlock` never tells the clone a version, so every later stock lock would be refused. The credential helper adds the
clone's time instead, a release stores it, and the server compares only times of one working copy.

**Cost.** Two more fields in each record of a release. After a clock is set back, a stock lock of a file that was just unlocked is refused, with the advice to use `git causal lock`.

**An unlock from another working copy** was not covered at first. The helper already asks a replica for its status to choose one. That reply now has the
replica's time, which the server compares with the time of the release. A version was rejected, because a lagging replica's would refuse a lock that follows an unlock in another office.
If one replica's clock is ahead, such a lock is refused for that long, with the same advice (`TestDelayedStockLockRequestTakesNoLockThatAnotherCloneReleased`).

**What remains.** A stock request without `setup`. Also an unlock from another working copy, if the clone has one replica URL and so asks for no status.

**Tests.** `TestDelayedStockLockRequestTakesNoReleasedLockAfterSetup` and `TestDelayedLockRequestTakesNoReleasedLockAfterARestore`.
