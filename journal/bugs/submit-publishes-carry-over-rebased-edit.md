# A submit published a carry over the edit that the user had restored

**Found by** the model test, seed 5101035 (`edit-lost`). A user rebased a branch with an edit from before its file needed locks, and chose to keep
that edit: `lock --take` and `restore`. The advised `submit --overwrite` left the restore uncommitted, and published the carried version. The edit stayed only in the working tree and the history.

**Cause.** A carry is published if an unpushed commit edits its file. The rebased copy of the edit counted, although it precedes the carry.
`merge --theirs` had no part in it: a submit directly after the restore did the same.

**Fix.** `History.ReplacesEdit` has the files whose carry follows their last edit. If such a file has an uncommitted change, `submit` refuses and prints the command that commits it.

**Tests.** `TestSubmitRefusesToPublishACarryOverAnEditWhoseRestoreIsUncommitted`, and the model's script `submit-of-a-carry-over-a-rebased-edit`.
`TestSubmitPublishesACarryOverADiscardedRebasedEdit` covers the other choice.

**Rejected, untried.** Withholding the carry. Its removal drops every unpushed change of the file, the earlier edit too.
Without the carry alone, a user who chose to discard the edit would publish it over the latest version.

**Limits.** A stock `git push` is refused as a discard, but with the advised `-o overwrite` it sends the commits without the uncommitted restore
(`TestKnownIssueStockPushPublishesACarryOverAnEditWhoseRestoreIsUncommitted`). While the carry is there, `git causal merge` asks for a side although both have the same bytes.

**Second fix.** A model tester found that `--land` with another path skipped the check. It now skips only the files that it selects.
