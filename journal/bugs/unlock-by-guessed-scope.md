# `git lfs unlock` released the lock of a guessed scope

**Found by** a model tester of the scope and access fixes.

**Symptom.** On a release that was pushed to a URL or pulled into a new branch, after the deletion of a parent, or on a detached HEAD, it released the lock on `main`.

**Cause.** [An earlier fix](stock-requests-go-by-the-name.md) replaced the scope of the named branch with that of its parents or its base revision.

**Fix.** `main` and a pushed branch that matches a pattern keep their scope. Otherwise a holder's lookup by path is refused if name and origin disagree,
or if the trunk of another scope with their lock contains the detached base revision. The refusal gives `git lfs unlock --id` for each lock.

**Rejected.** Trusting the name of every trunk would restore the earlier bug for an unrelated branch of that name.

**Cost.** `git lfs locks --path` sends the same request, and is refused too. After the deletion of a parent, locking still needs `git causal lock`.

**Tests.** `TestStockRequestsUseTheScopeOfAPushedBranchThatMatchesAPattern`, `TestStockUnlockRefusesAnAmbiguousScope`.
