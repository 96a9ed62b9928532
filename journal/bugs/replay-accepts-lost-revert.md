# A replay accepted a merge that dropped a revert

**Found by** a model tester of the core, with random histories in several offices.

**Symptom.** A submit was rebased at the majority. Its author reverted it, and `git pull` dropped the revert. A cut-off replica took
the push, and its replay landed it.

**Cause.** `refuseLostReverts` skipped replays, although the cut-off replica had not known of the copy.

**Fix.** A replay is checked like a push, and diverges if it is refused. The journal keeps the option `overwrite`, for this check only.

**The first fix was incomplete.** The random history that had shown the bug still failed. There a third replica's journal had the only
record of the copy, and was replayed last. A replay now also takes two new commits of one push for original and copy, if they have the
same author, date, committer, message and diff. That includes a local cherry-pick. It costs one read of each new commit in a replay with a merge.

**Limits.** A direct push is not checked that way: see `cherry-pick-taken-for-a-copy.md`. By reading, such a copy is not recognized if one of the two commits was accepted earlier.

**Cost.** Entries of earlier releases lack the option, so a deliberate merge of theirs diverges.

**Tests.** `TestReplayOfAMergeThatDropsARevertDivergesUnlessItWasPushedWithOverwrite` and `TestReplayDivergesIfItsMergeWithAnUnrecordedCopyDropsARevert`.
