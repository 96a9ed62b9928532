# A rescue of a rebased branch removed pushed edits

**Found by** the model test, seed 3101062 (`edit-lost`). A user rebased a pushed branch. The server refused the forced push and advised `rescue`.
The next forced push, advised by `submit` or simply repeated, removed the branch's pushed edits of the rescued files.

**Cause.** A rescue leaves a file out of every unpushed commit, and the copies of pushed commits count as unpushed. It then merges the server's tip,
which normally brings the pushed edits back. A text conflict or an uncommitted change prevents that merge, and the branch stayed without them.

**Fix.** In that case `restorePushedVersions` adds a squash of the rewritten pushed commits, limited to the rescued files and their moves. The merge planner
selects the versions, so a retracted one stays out, and so does one that the new base has superseded. It costs one merge and one request, only on a rewritten branch.

**Tests.** `TestForcedPushAfterARescueKeepsThePushedEditOfTheRescuedFile`, `TestRescueOfARewrittenBranchRestoresNoOtherDroppedChange`, and the model's
script `advised-forced-push-after-a-rescue-of-a-rebase`.

**Rejected.** [A longer warning](forced-push-warning-omits-files.md) lost the same edits. Withholding the advice would not protect a user who repeats `git push --force-with-lease`.

**Limits.** The rewrite is found in the branch's reflog. A rescued text file whose pushed change conflicts with the new base is not restored; the warning of `submit` names it.
