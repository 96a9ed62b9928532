# A provisional push skipped the purge guard and the ref quota

**Found by** two model testers, after a model's review.

**Symptom.** A cut-off replica served a `main` with a purged version, so clones failed. A user with a quota of 2 refs created 50.

**Cause.** A provisional push had its own list of checks, and a replay is exempt from the quota.

**Fix.** Both call `push.Attempt.Check`. The quota counts the caller's branches in the journal, again under the journal's lock.

**Test.** `TestEveryPathPassesEveryCheckOfAPush`, `TestProvisionalBranchesCountAgainstTheRefQuota`.
