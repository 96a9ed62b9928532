# On top of a revoked commit, `rescue` and the advice of a diverged push were refused

**Found by** a model tester of the client. A regression of [the check of every push](submit-lands-revoked-push.md).

**Causes.** A rescue pushes copies of all unpushed commits, and so of the revoked one. The notice of a push that diverged for that commit advised the usual merge and push.

**Fix.** The pusher's own rescue branch takes a copy, but not the original, which stays refused everywhere. The notice points to the refusal's rebase, and names the command that dismisses it.

**Limit.** A later merge of the rescue branch publishes the copy, because a branch has accepted it.

**Tests.** `TestRescueSavesAnEditOnARevokedCommitAndDoesNotAllowThatCommit`, `TestNoticeOfAPushOnARevokedCommitLeadsToARebaseThatOmitsIt`.
