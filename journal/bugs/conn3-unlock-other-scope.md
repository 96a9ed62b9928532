# `git lfs unlock` released the lock of another scope

**Found by** a model tester of clients and connectors.

**How it showed.** With git-lfs 3.3 on a release branch, the command released the user's lock on `main`, or failed as ambiguous.

**Cause.** That version looks the path up without a ref, so the server searched all scopes.

**Fix.** The credential helper names the branch's upstream, and a lookup by path uses its scope.

**Cost.** A clone without `setup`, a detached HEAD and a branch that the server does not know still searched all scopes. See [stock-requests-go-by-the-name.md](stock-requests-go-by-the-name.md).

**Test.** `TestStockUnlockStaysInTheScopeOfItsBranch`.

**Failed attempts and rejected options.** Using the sender's branch on the server changed nothing: the helper omits it whenever git-lfs would name it in a lock request.
