# Stock commands lose or copy work inside a clone (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

| Symptom | Why it is open | Test |
|---|---|---|
| Without `setup`, `git pull --rebase` after a restore drops the lost commits | Git takes the fork point from its own reflog. To the server, those commits look like any unpushed ones. `resend` recovers them | `TestKnownIssueStockPullDropsCommitsAfterARestore` |
| `git merge --abort` overwrites an uncommitted edit of a conflicting file | No hook runs before Git writes the file | `TestKnownIssueStockAbortOverwritesAnUncommittedEdit` |
| A rebase of two moves with edits keeps both paths | Git sees two equal deletes and two creates, and calls no merge driver | `TestKnownIssueStockRebaseOfTwoMovesCopiesTheAsset` |
| `git lfs prune` deletes an unpushed edit of a detached HEAD | By default it asks no server and runs no hook | `TestKnownIssueStockPruneDeletesAnUnpushedEdit` |

**A wrong guess** was that nothing can stop the prune. With `lfs.pruneverifyremotealways` and `lfs.pruneverifyunreachablealways`, git-lfs 3.3.0 and 3.7.1 both
refused it and kept the object, so `setup` could set them. Staged edits and `--force` were not tried. A clone without `setup` has no fix.
