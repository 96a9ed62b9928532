# `resend` omitted an unrelated commit as amended

**Found by** a tester of the fix in `resend-sends-amended-commit.md`, which caused it.

**Symptom.** A restore lost two commits that a script had made within a second. The user cherry-picked the second with a new subject, and pushed it.
`resend` called that the newer version of the first, and omitted the first.

**Cause.** `findAmend` accepted equal parents, author and author time alone.

**Fix.** If another missing commit has that author and time, the amend must also change a path of the original.

**Limit.** The first commit is still omitted if both change one file. `resend` names it, and prints the cherry-pick command:
`TestKnownIssueResendOmitsALostCommitWithTheAuthorTimeAndAPathOfACherryPickedOne`.

**Test.** `TestResendSendsALostCommitWithTheAuthorTimeOfACherryPickedOne`.
