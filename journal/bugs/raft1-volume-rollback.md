# RAFT1: a voter with a rolled-back volume voted

**Found by** a model tester of faults. It was a documented limit.

**Symptom.** a and b committed an edit and a lock while c was down. a stopped, b's volume was rolled back, and b and c elected a leader.
The edit was gone, and the lock was granted again.

**Cause.** A rollback below the file system restores inode numbers and the end marker too. Only peers remembered b's write count, and a
restarted voter went on without the answer of one that was down.

**Fix.** Package `witness` keeps the boot id, the member id and the write count in `runtime_dir`. A voter resumes at once only if that
matches its log. Otherwise the log is durably marked as a copy, for which the rule existed. `causald confirm-disk` clears the mark, unless
a witness was ahead of the log. It also ends the wait of a log that was really copied, which took a recovery before.

| Choice | Reason |
|---|---|
| Write the witness before and after each counted append, on the writer's goroutine | One that lags would accept a rollback of an acknowledged write. The first write lets a kill during the append pass |
| A log ahead of its witness is not current | It has run elsewhere, and may have been rolled back there |
| Store the boot id | A `runtime_dir` that survives reboots is then safe too |
| `/dev/shm/causald-UID` by default | Any user can write there. `XDG_RUNTIME_DIR` depends on how the process was started. The directory must be private, and the file's name has a hash of `data_dir` |
| `init`, `restore`, `recover` and `confirm-disk` leave a witness in the log's directory, for one start in this boot | They may run as another user. Without it, a new cluster would wait for every seed instead of a majority |
| Read replicas are exempt | They never vote, and a cut-off one marks its answers as stale |

**Cost.** After a reboot, a voter neither votes nor serves reads until every other voter answers or the others have a leader. In the second
case it rejoins through a snapshot. So with three voters, a reboot during another's outage stops the cluster until an admin confirms the disk.
The first start after the upgrade is such a reboot. Each counted append makes two unsynced writes of 64 bytes, whose time was not measured.

**Left.** A machine that resumes from a snapshot of its memory has the old witness too. Only peers can notice that.
A reboot during the rejoin of another voter needed `confirm-disk`, until [CORE6](core6-staggered-reboots.md) was fixed.

**Tests.** `TestRolledBackVolumesWaitForTheVoterThatRemembers`, `TestConfirmedDisksResumeBesideALostVoter`, `TestInterruptedWriteIsNoRollback`.
The test of fork detection relied on the bug, and now confirms the old disks to get its fork.

**Wrong guess.** The rule for copies seemed ready for every reboot. A variant of the simulation that marked the log at each power loss, and lost no disk,
left 18 of 600 seeds waiting for ever although every voter ran. One was the case above. The others had two causes:

| Cause | Fix | Test |
|---|---|---|
| A copy that had missed a membership change never resumed, and the others needed its vote | It resumes if an answering voter has committed that table | `TestCopyThatMissedAMembershipChangeResumesOnceEveryVoterAnswers` |
| A sole voter waited for an empty replica that pinged it without an address | It does not | `TestSoleVoterWithACopyDoesNotWaitForAnEmptyStranger` |
