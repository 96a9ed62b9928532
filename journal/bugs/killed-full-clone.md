# A killed clone of all branches did not resume

**Found by** a model tester of the client.

**Symptom.** Each repetition said that the directory is not empty.

**Cause.** Only a clone of one branch wrote a marker, and `git clone` accepts no file in its destination.

**Fix.** Git downloads into a separate Git directory inside the destination, whose name is the marker, and which then becomes `.git`.

**Test.** `TestKilledDownloadOfAllBranchesIsRemovedUnlessItHasOtherFiles`.
