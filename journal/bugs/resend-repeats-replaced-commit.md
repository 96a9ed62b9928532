# `resend` published a commit that a forced push had removed

**Found by** a model tester of restores.

**Symptom.** A push and the forced push that replaced it were both lost. If the replacement reached the server again before its author's next command, `resend` added the removed commit.

**Cause.** A reflog entry counted as a deliberate removal only while its new tip was missing, because a fetch after the restore also replaces a tip.

**Fix.** The clone's record of acknowledged pushes, which is exact, marks the removed commits too.

**Open.** The record lacks another user's forced push that the clone only fetched, and one made without setup.
Comparing the reflog's time with that of the restore was rejected: a clone whose clock is behind would then omit lost work without a message.

**Tests.** `TestResendOmitsARemovedCommitWhoseReplacementAnotherUserHasResent`, and the expected failure beside it.
