# The advice of a blocked merge published an ignored file

**Found by** a model tester of workflows. A colleague committed a template at the path of a user's ignored settings. The only advice was `git add --force`, and the history of `main` got a password.

**Cause.** `merge` and `lock --sync` took every file in the way for an uncommitted change.

**Fix.** Both say that the file is ignored, and advise a stash, which stays in the clone.

**Still open.** An edit that is hidden by `skip-worktree` gets the advice to commit it, which names that flag.

**Test.** `TestAdviceForAnIgnoredFileInTheWayPublishesNothingOfIt`. It covers `merge`; in each attempt with a sync, a carry avoided the file.
