# A revoked user's cherry-pick blocked the author's own commit

**Found by** a model tester of the client. A regression of [the check of copies](submit-lands-revoked-push.md).

**Symptom.** Carol cherry-picked Bob's pushed commit and pushed it provisionally with a revoked token. Bob's rebase of his own commit was refused, and the advice dropped it.

**Cause.** Commits were selected by committer, but recorded by author, author time and subject.

**Fix.** A commit whose author is not its committer is recorded by its id only. Its rebased copies are therefore not refused.

**Rejected by reading.** Exempting a caller who is the author: the server cannot map an address to a user, and a third user's rebase would still be refused.

**Test.** `TestRevokedCherryPickDoesNotBlockItsOriginal`.
