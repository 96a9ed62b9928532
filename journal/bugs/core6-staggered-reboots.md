# CORE6: staggered reboots with intact disks left the cluster without a leader

**Found by** a model tester of the core.

**Symptom.** Of five voters, e and a rebooted. a returned first, and b rebooted about 1.5 s later. With all five running, no leader was elected.
In the simulation three and four voters stop too, if the rebooted one reaches the leader but not another voter.

**Cause.** A voter with an unchecked log erased it 1.5 s after its start if a ping named a recent leader. If that leader lost its majority
before it had retired the old member id, every voter that rebooted afterwards waited for that id's answer for ever.

**Fix.** The order is reversed. The leader retires the id of a log that it has seen unchecked for 1.5 s (`planCopyRetirement`). The replica erases
the log only when a voter has stored the commit of that table. Until then it answers, and resumes if every voter has. An id in
`retired_voter_ids`, as with four voters, is not awaited. No message or record has changed.

Random reboots in the simulation, and the test of their first find, showed two more defects. Both need a state that was last flushed before a membership change.

| Defect | Fix |
|---|---|
| Raft dropped the message that raises a resumed copy's term, because the applied table lacked its sender. The replica served no client until the next election | The sender is the replica itself |
| A copy resumed on the answers of its old table's voters, one ping before the new table arrived. A former sole voter then skipped no term | It waits while a peer reports a newer table |

**Cost.** A rejoin after a reboot commits one more member table.

**Tests.** The four of `internal/consensus/simulation/reboot_test.go`. `TestRandomReboots` failed for 45 of 90 seeds before the fix.

**Failed attempt.** The replica first kept its log until a majority had stored the commit, as a removed member does. With three voters
and one cut link it could not see that majority, and never rejoined.

**Not built.** A copy could keep its id and follow a leader that commits without it. That saves the snapshot, but needs a new argument about lost votes.
