# The advice for a diverged push rebased it onto another scope's branch

**Found by** a model tester of the core.

**Symptom.** The majority deleted a release's `fix` that had a provisional push, and created another `fix` from `main`. The advised rebase put
the release's commit there, and its author then locked in `default`.

**Cause.** The diverged record had a base revision whenever a ref of that name existed.

**Fix.** The list of diverged refs compares the record's scope with the branch's, and advises a new branch if they differ. That also covers a later reuse of the name.

**Test.** `TestDivergedPushIsNotRebasedOntoAnotherScopesBranchOfItsName`.
