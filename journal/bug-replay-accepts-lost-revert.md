# A replay accepted a merge that dropped a revert

**Found by** a model tester of the core, with random histories in several offices.

**Symptom.** A submit was rebased at the majority. Its author reverted it, and `git pull` dropped the revert. A cut-off replica took
the push, and its replay landed it.

**Cause.** `refuseLostReverts` skipped replays, although the cut-off replica had not known of the copy.

**Fix.** A replay is checked like a push, and diverges if it is refused. The journal keeps the option `overwrite`, for this check only.

**Cost.** Entries of earlier releases lack the option, so a deliberate merge of theirs diverges.

**Test.** `TestReplayOfAMergeThatDropsARevertDivergesUnlessItWasPushedWithOverwrite`.
