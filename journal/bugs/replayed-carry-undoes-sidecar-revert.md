# A replayed carry undid a later revert of its sidecar

**Found by** a model tester of the client.

**Symptom.** A `lock --sync` that could not pull took an asset with its sidecar. The branch had reverted that sidecar since, and the submit undid the revert.

**Cause.** The submit cherry-picks the carry onto the tip, which applies the sidecar's change a second time.

**Fix.** `isLandedSidecar`: if the tip descends from the link's revision and the pick has exactly that revision's sidecar, the tip's version stays.

**Rejected.** Taking the sidecar from the tip during the sync misses a revert that comes after the sync.

**Test.** `TestPartialSyncDoesNotUndoALaterRevertOfTheSidecar`.
