# A lock that a restore revived refused the next user's resend

**Found by** a model tester of the operator's tools.

**Symptom.** Alice held a file during the backup and submitted it later. Her resend kept the lock, and Bob's push was refused and archived.

**Cause.** `resend` released only the locks that it took.

**Fix.** The first contact in a new epoch records the user's locks that the clone no longer held. `resend` releases those whose files a missing commit changes, unless the file has an edit that was never pushed. A push that meets a lock waits.

**Failed attempt.** Releasing only the files of the user's own repeated pushes. `unlock` refused the others, because a colleague's missing commit counts as an unpushed edit. The next version kept a lock only for an uncommitted change, and a model tester lost the lock of a committed one.

**Tests.** `TestResendsInAnyOrderRestoreARandomHistory`, `TestResendWaitsForAnEarlierPushAndForALock`, `TestResendKeepsARevivedLockOfAnEditThatWasNeverPushed`.
