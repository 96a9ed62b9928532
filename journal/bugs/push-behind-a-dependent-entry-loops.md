# A push behind a waiting entry was told that its branch had moved

**Found by** a model, while it restored a check in a test of failing replays.

**Symptom.** A provisional push to two branches waited for a failing one to the first. A push to the second was refused with
"has moved" and advised `git pull`, which changed nothing.

**Cause.** `waitForEarlierPushes` refused only for an entry that had failed itself. A dependent entry is never attempted.

**Fix.** It refuses for every undamaged entry that is left on the branch, and names a failing one.

**Test.** `TestFailingReplayDelaysOnlyItsBranchAndReportsItsCause`.
