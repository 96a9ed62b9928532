# `resend` published a removed commit, and revived a retracted edit

**Found by** a model tester who checked the journal's known limits.

**How it showed.** A commit that its author had removed with a forced push was on the branch again. A retracted edit became live, and
another user's fix on `main` could then not be resent.

**Cause.** Every reflog entry counted as lost work, and the clone kept no record of retracts.

**Fix.** A forced update supersedes the commits that it removed, which are archived. A reflog entry counts as one if its new tip is lost too, or if it is
the clone's own rewind; a fetch after the restore also replaces the tip, but with one that the server has. If the audit log lacks the clone's forced push,
`resend` repeats it with a lease, unless newer commits are above the removed ones. Retracts are recorded. `resend` ends a push at each retracted edit and
voids it again. If that edit is refused, it sends the commits without it.

**Cost.** A forced push was at first repeated in two steps; see [the follow-up](resend-acts-without-proof.md). A retracted edit is live between its push and its
retract, which takes two requests per file. Retracts that an earlier release or another clone made are not known, and their edits come back.

**Test.** `TestResendOmitsACommitThatAForcedPushRemoved`, `TestResendLeavesARetractedEditVoidInEitherOrder`, `TestResendRepeatsNothingThatTheBackupHas`.

**Failed attempts and rejected options.** The proposal was to stop reading the reflog at the newest push. By reading, that loses the work of a stock clone that pulls and
pushes after the restore, before its first `git causal` command.
