# A replay dropped a change that a diverged push had too

**Found by** a model tester of the core.

**Symptom.** Two users in a cut-off office made the same fix. The second pulled and pushed the merge. The first push diverged, and
the second landed without the fix.

**Cause.** The squash and `checkIndependence` both used the net diff of the update, which lacks what its old tip already has.

**Fix.** `checkIndependence` also counts the paths that each unlanded commit changes, so the push diverges.

**Cost and limits.** A push that changes and restores a file of a diverged push diverges too.

**Test.** `TestPushThatSharesAChangeWithADivergedPushDiverges`.
