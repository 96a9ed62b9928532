# `recover` ignored a survivor that had joined while its replica was down

**Found by** a model tester of the operator's tools.

**Symptom.** Voter a was down while d was added and Alice edited a file. Then b and c lost their disks. `recover` at a succeeded although d was
running with the edit, and d halted at the first write.

**Cause.** The command asked only the members in its own log, and only those could contest a pending recovery.

**Fix.** It also asks each seed with another name or address. Any sender of the old cluster that the survivor does not know as removed can contest, which
covers a replica that is missing from the seeds too.

**A second bug behind it.** Following the advice, a recovery at d then hung in 2 of about 20 runs. The empty b and c had taken a's table, which lacks d, and
an old member learned of a successor only from a replica that it pings. It now answers the ping of an unknown replica of another cluster with a ping of its own.

**Tests.** `TestOldMembersJoinASuccessorWhoseSurvivorTheyNeverKnew`, `TestRecoverAsksASeedThatJoinedWhileTheReplicaWasDown`, which follows the advice to recover at d, and
`TestMemberThatTheSurvivorNeverKnewContestsItsRecovery`.
