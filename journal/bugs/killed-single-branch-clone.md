# A killed single-branch clone could not be repeated

**Found by** a model tester of the client.

**Symptom.** After SIGHUP during the download of the history, the same command said that the directory exists.

**Cause.** Only a deferred function removed the unfinished repository.

**Fix.** A marker file identifies it, and the next clone starts again if the directory has no working file and no local branch.
Catching SIGHUP would not cover SIGKILL, and would defeat `nohup`.

**Test.** `TestKilledSingleBranchCloneResumes`.
