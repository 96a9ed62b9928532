# A new local branch was taken for another user's branch of that name

**Found by** a model tester of the client.

**Symptom.** Bob created `fix` from `main` while Alice's `fix` of a release existed. He got a lock that Carol held on `main`, and his
submit merged `main` into the release fix.

**Cause.** The client matched branches by name alone. `git push` would have refused, but a submit merges.

**Fix.** `lock`, `merge` and `submit` refuse if the reflog shows another origin, and no upstream, push or merge connects the two
branches. They offer a rename or the upstream. A submit repeats the check if the name is taken while it creates the branch.

**Cost.** A lock on a pushed branch without an upstream sends one more request. Users who create one name separately in order to share
it are asked once. Three scripts of the model test do that and failed, so its users now answer with the upstream.

**Limits.** `status` and `git lfs lock` still went by the name. See [stock-requests-go-by-the-name.md](stock-requests-go-by-the-name.md).

**Tests.** `TestNewBranchIsNotTakenForAPushedBranchOfTheSameName`, `TestLockedEditLandsAfterAnotherUserTakesTheNameOfItsBranch`.
