# An edit that was amended into its carry could not land

**Found by** a model tester of clients.

**Symptom.** After `git commit --all --amend --no-edit`, `submit` told the holder that the edit was not based on the head.

**Cause.** No commit had the carried version any more.

**Fix.** `submit` recreates the carry from its record, below a commit with the edit. No tree changes. `status` advises that
submit; a stock `git push` is still refused.

**Rejected.** Doing so for a commit without the carry's trailer: an edit of the old version after `git reset --hard` looks the same,
and would overwrite the head.

**Test.** `TestEditAmendedIntoACarryIsSubmitted`.

**With a new message,** the branch's reflog tells the two apart: a run of `commit (amend)` entries that starts at the carry, in which no commit
has a carried file's old version. It is read only while the working copy's last carry is that branch's, and a rebase ends the run.
`TestEditAmendedIntoACarryWithANewMessageIsSubmitted`, `TestAmendedEditIsRefusedAfterItsCarryWasUndone`.
