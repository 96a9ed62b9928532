# One waiting provisional push prevented stock locks at its replica

**Found by** a model tester of the core.

**Symptom.** While the push of a suspended token waited, `git lfs lock` of any file that another user had edited advised `git pull`,
which changed nothing. On the waiting push's own branch, a pull did not bring newer commits.

**Cause.** No fetch counted as contact while the journal had an entry, because a provisional tip may hide committed edits.

**Fix.** Once a replay has failed with a majority, the replica omits each provisional tip that lacks its branch's committed tip.
Every fetch then has all edits, and counts.

**Cost.** The office does not see such a push until it is replayed. The replica still refuses pushes to its branch.

**Rejected.** Omitting these tips during every replay would take an office's own work off its branches after each long partition.

**Tests.** `TestFetchCountsAsContactWhileAReplayKeepsFailing`. `TestFailingReplayDelaysOnlyItsBranchAndReportsItsCause` now pulls
before its refused push, and requires the committed edit.
