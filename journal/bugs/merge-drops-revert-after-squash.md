# A merge dropped the revert of a squashed change

**Found by** a model tester of submits.

**Symptom.** A branch landed as a squash, either side reverted a part, and `git causal merge` brought that part back.

**Cause.** The merge of a file one commit at a time covered only the current branch, and only unpushed or cherry-picked commits.

**Fix.** It covers pushed commits, and `AddIncomingRevertConflicts` runs it for the source branch. A stock squash leaves no
evidence of its source, and equal content is no proof, so the file conflicts.

**Cost.** A merge of another branch lists the changes of each incoming commit. A change that one side made and undid conflicts with an independent equal one.

Each change of a file that both sides edited starts two processes, and a busy trunk can have thousands. So beyond 50 incoming
changes of one file, only an exact intermediate version is recognized.

**Still open.** Without setup, `git merge` runs no [hook](pull-drops-revert-of-cherry-pick.md), and the server has no record of a squash:
`TestKnownIssueMergeWithoutSetupDropsThePushedRevertOfASquashedChange`. `git causal merge` has [limits too](merge-drops-revert-in-a-resolution.md).

**Test.** `TestMergeConflictsIfOneSideHasRevertedASquashedChange`.
