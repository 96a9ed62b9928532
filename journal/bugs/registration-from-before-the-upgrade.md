# A registration from before the upgrade gave another user's branch the wrong scope

**Found by** a tester of upgrades. On 697aad8, Alice registered `fix` in a release and deleted it unpushed. After the upgrade, Carol's `fix`
of `main` got the release's lock through stock Git LFS, while Bob held the file on `main`.

**Cause.** Such a record has no owner and no end, and [still counted for everyone](rule1-stale-registration.md). A stock request has no
base revision to test it against.

**Fix.** It counts only for a user who holds a lock on that branch in its scope.

**Cost.** Someone who registered a branch before the upgrade and holds no lock on it is told by `git lfs lock` to push it first.
`git causal lock` registers it again.

**Test.** `TestRegistrationOfStateFormat3CountsOnlyForAHolderOfItsLocks` in `internal/server/repo`. It replaces a test in which a user without a
lock used such a record, which was the bug.
