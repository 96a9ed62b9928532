# A merge dropped the revert of a squashed change

**Found by** a model tester of submits.

**Symptom.** A branch landed as a squash, either side reverted a part, and `git causal merge` brought that part back.

**Cause.** The merge of a file one commit at a time covered only the current branch, and only unpushed or cherry-picked commits.

**Fix.** It covers pushed commits, and `AddIncomingRevertConflicts` runs it for the source branch. A stock squash leaves no
evidence of its source, and equal content is no proof, so the file conflicts.

**Cost.** A merge of another branch lists the changes of each incoming commit. A change that one side made and undid conflicts with an independent equal one.

**Still open.** `git merge` runs no driver for a file that one side leaves unchanged, and the server has no record of a squash:
`TestKnownIssueStockMergeDropsThePushedRevertOfASquashedChange`. `git causal merge` keeps Git's result if the reverting side's
changes do not apply in order and the other side never had one of its exact versions.

**Test.** `TestMergeConflictsIfOneSideHasRevertedASquashedChange`.
