# Landing a branch that had merged the trunk stalled every submit

**Found by** a model tester of limits (limits 1): one-file submits waited for up to 86 s at full size.

**Cause.** The trunk's sequencer counted the changes of each unlanded merge by diffing it against its first parent, which is all that the trunk had changed, and looked each path up in the other parent.

**Fix.** `DiffAllParents` compares a commit with all its parents at once, and enters no subtree that one of them has. Replays use it too.

**Measured.** In one run of the tester's script with 100,000 files, on a loaded machine, a 14 s profile of the leader had no sample in the sequencer. It had been 69 to 98% `CountChanges`.
Of the 8.4 CPU s, 7 went to receiving packs. The script's clone never fetches, so stock Git probably sends the whole history with each push.

**Not done.** A queue still stays at its replica after a change of leader, and queued submits keep their memory slots. Nothing was measured at full size.

**Tests.** `TestCountingAMergeOfTheTrunkCostsOnlyTheBranchsChanges`, `TestDiffAllParentsHasTheChangesThatEveryParentShares`.
