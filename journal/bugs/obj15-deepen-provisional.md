# A fetch did not deepen from a provisional tip

Found by a model tester of object replication. In a cut-off office, `git fetch --deepen=1` exited with 0 and fetched nothing.

**Cause.** `git upload-pack` deepens only what a ref reaches, and the mirror of the refs had only committed tips.

**Fix.** The mirror has the provisional tips under their own names, which `--shallow-exclude` needs too.

**Cost.** None.

**Test.** `TestShallowCloneDeepensFromAProvisionalTip`, `TestRestartDoesNotTakeAMirroredProvisionalTipForCommitted`.

**Rejected ideas and surprises.** A restart reads the mirror as the last committed tips, so it also records those under hidden
names.
