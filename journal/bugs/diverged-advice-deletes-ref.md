# The advice for a diverged push could delete its ref without landing it

**Found by** a model tester of fixes, as a lead. `git push origin main :refs/diverged/...` deleted the ref although Git rejected `main`.
The commits were then only in the clone, and the notice was gone.

**Cause.** Git still sends the other refs when it rejects one locally, as it does whenever someone pushes after the advised pull.

**Fix.** The advice has `--atomic`.

**Test.** `TestAdvisedPushKeepsTheDivergedRefIfTheBranchIsRejected`.
