# Stock commands lose or copy work inside a clone (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

| Symptom | Why it is open | Test |
|---|---|---|
| Without `setup`, `git pull --rebase` after a restore drops the lost commits | Git takes the fork point from its own reflog. To the server, those commits look like any unpushed ones. `resend` recovers them | `TestKnownIssueStockPullDropsCommitsAfterARestore` |
| `git merge --abort` overwrites an uncommitted edit of a conflicting file | No hook runs before Git writes the file | `TestKnownIssueStockAbortOverwritesAnUncommittedEdit` |
| A rebase of two moves with edits keeps both paths | Git sees two equal deletes and two creates, and calls no merge driver | `TestKnownIssueStockRebaseOfTwoMovesCopiesTheAsset` |
| Without [`setup`](j13-stock-prune.md), `git lfs prune` deletes an unpushed edit of a detached HEAD | By default it asks no server and runs no hook | `TestKnownIssueStockPruneWithoutSetupDeletesAnUnpushedEdit` |
