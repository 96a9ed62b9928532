# A rebuild or restore lacks later pushes and revocations (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

**Symptom.** After a restore, `main` lacks an acknowledged edit. After `user resume`, a token that was revoked since the backup works.

**Why no fix exists.** A write is on a majority, and every disk of that majority is gone. Nothing that remains shows that it happened.
Clones can resend commits, but none has a revocation. Deleting every token would close that half, at the price of handing out all secrets
during an outage; [tokens-after-a-restore.md](../tokens-after-a-restore.md) has that choice. An admin can make it per user, with `user token create` in place of `resume`.

**Tests.** `TestKnownIssueRestoreLacksALaterPush`, `TestKnownIssueResumeAfterARestoreRevivesARevokedToken`.
