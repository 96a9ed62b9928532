# `resend` missed a push that undid an earlier removal

**Found by** a model tester of `resend`.

**Symptom.** A branch was rewound or deleted before the backup, and its commits were pushed again after it. After the restore, `resend` had nothing to send.

**Cause.** The server calls a tip stored if its branch had it before a removal, which keeps `resend` from undoing that removal.

**Fix.** The query says how many of the clone's recorded removals its later push has undone, and the server ignores that many of the caller's.
The first version ignored anyone's, so a tester made it undo another user's removal from after the restore.

**Left.** The clone has no record of a removal that was made elsewhere (`TestKnownIssueResendOmitsAPushThatUndidAnotherClonesRemoval`). The commits then stay fetchable by id.

**Test.** `TestResendRepeatsAPushThatUndidARemovalInTheBackup`.
