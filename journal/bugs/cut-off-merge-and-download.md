# `merge` and `download` ignored what a cut-off replica has

**Found by** a model tester of the client.

**Symptom.** `merge` said that the branch already contains `main` although a colleague's provisional push was acknowledged, and knew no branch that such a push had created. `download` exited with 7.

**Cause.** The API names committed tips only, and the fetch was skipped when the tracking ref had that tip. `download` required a majority for its reconciliation.

**Fix.** At a replica without a majority, `merge` takes the tip from Git's listing, and says that other offices' pushes may be missing. That costs one more request there. `download` goes on without a majority, and exits with 7 only if a placeholder remains.

**Test.** `TestCutOffOfficeMergesAndDownloadsWhatItsReplicaHas`.
