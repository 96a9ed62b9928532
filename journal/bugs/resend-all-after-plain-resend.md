# After a plain `resend`, `resend --all` sent nothing

**Found by** a model tester of the operator's tools.

**Symptom.** Bob had pulled Alice's edit, which a restore lost. His `resend` left it to her. When her laptop turned out to be gone, his `resend --all` printed "Nothing to resend".

**Cause.** `resend` archives the kept ref, which ends the notices, and no command read an archived ref.

**Fix.** The push record lists the commits that `resend` omitted, with the epoch. `--all` creates those kept refs again, and sends only the listed commits, since the
user may have removed the resent ones on purpose. `--discard`, another restore or the deletion of the archived ref ends that.

**Dropped on paper.** Reading every archived ref would also send discarded, rescued and superseded commits.

**What remains.** The omitted commits of a provisional push are not listed. No epoch bounds them, and their token may have been revoked.

**Tests.** `test/artist/resendomitted_test.go`.
