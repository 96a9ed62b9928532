# A pushed local branch followed its name into another scope

**Found by** a model tester of the core.

**Symptom.** Bob's `fix` of a release was deleted on the server, or its provisional push diverged. Carol pushed her own `fix` from `main`.
Bob then got a lock in `default` beside Alice's in the release, and his submit put the release's commits on Carol's branch.

**Cause.** An upstream or an earlier push made any branch of that name count as the local one's. Nothing compared the scopes.

**Fix.** The clone stores the pushed branch's name and scope in `branch.NAME.causalscope`, which Git deletes and renames with the branch.
A branch never changes its scope, so a difference proves that the name was reused, and `lock`, `merge` and `submit` refuse as for any name collision.
A lock on a tracking branch has no lookup before it, so the request carries the scope, as does the credential helper's sender, and the server compares.
The record also decides the scope of a renamed branch and of a local child, whose parent's name leads to the other branch.
A reset to the server's new branch, or to another branch of its scope, replaces the record.

**Rejected.** The ledger's map of scopes outlives a local branch, so it would refuse a new checkout. A record at registration would
refuse `git push -o scope=` from a client that records nothing, and defeat the advised upstream of a branch that was never pushed.

**A wrong guess.** The reply to a provisional push did not name the new branch's scope, so the first version missed the partition. It does now, if the push named one.

**Regressions of the first version**, which a second model tester and the race detector found:

| Symptom | Fix |
|---|---|
| A copied or renamed branch that tracked a release kept the original's scope | A record overrides a parent only if it has that parent's name |
| The clone recorded a cut-off replica's inferred scope, which the replay overrode, and then refused its own branch | The replica names no inferred scope |
| After that narrowing, the advised rename moved a branch that `-o scope` had placed into the scope of its parent | The advice sets the scope's trunk as the upstream, unless that is the parent |
| A reset from before the reuse counted as consent, and that check fetched from a background goroutine | Only a reset to the server's tip counts, which needs no fetch |

**Cost.** One write of the configuration per branch.

**What remains.** An old reset still counts if the new branch has been fetched and its tip is exactly that commit.
After a reset to the new branch, `git lfs lock` is refused until one `git causal` command has run.
A branch has no record if it was only checked out, pushed provisionally without a scope, or pushed by an earlier release or without setup, and no `git causal` command has
looked it up since. A name that is reused within one scope is not detected, but gives no second holder. A stock `git pull` merges the other branch.

**Tests.** `TestPushedBranchDoesNotFollowItsNameIntoAnotherScope`, `TestProvisionalBranchDoesNotFollowItsNameIntoAnotherScope`,
`TestLocalBranchChangesItsScopeOnlyWithItsOrigin`, and the three tests that follow them.

The expected failures of what remains are in `test/artist/knownissue_scope_test.go`.
