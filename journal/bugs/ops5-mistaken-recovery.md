# OPS5: a recovery by mistake stopped the working majority

**Found by** a model tester who read the journal's known limits.

**Symptom.** An admin ran `recover` in a cut-off office. With that replica as the only voter, the other two halted for good when the link
returned, although nobody had used it. With the same voters it stayed pending, until a replaced disk joined it and an acknowledged edit was lost.

**Cause.** `IsForming` stood for "has taken no command", which is false at once for a sole voter. And a successor that heard of later entries
only logged that.

**Fix.** The successor's table lists the old members that may contest it. Its leader commits a table without that list before the first command,
or a table with `is_contested` if one of them has later entries or a leader. Old members stop only after the first kind, and a contested cluster
admits nobody. Expiry, fencing and garbage collection wait for the first command, so that none of them is it. With other voters or addresses, `recover` needs `--lost` with every silent voter. With the same ones it does not, because the
two clusters cannot both have a majority.

**Cost.** One more entry before the first command. A correct recovery needs the admin again if an old machine with later entries returns before that command.

**Left.** If an admin names living voters as lost and uses the new cluster, both grant locks until they meet. No message can pass to prevent it.

**Tests.** `TestReplacedDiskDoesNotCompleteAMistakenRecovery`, `TestSoleVoterSuccessorWithoutACommandDoesNotStopTheOldMajority`,
`TestUnusedRecoveryGivesWayToTheOldMajority`.

**Failed attempt.** At first any ping that named an active leader contested the successor. The simulation delivered one from before the
outage, and a correct recovery gave up. The ping must now also show that its sender has not heard the survivor for 1.5 s.
