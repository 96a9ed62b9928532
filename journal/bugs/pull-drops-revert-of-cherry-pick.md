# A stock merge dropped the revert of a cherry-picked or squashed commit

**Found by** a model tester of submits.

**Symptom.** A user reverted a commit that another had cherry-picked. `git pull` brought the change back, and the push was accepted.

**Cause.** Git runs no driver for a file that one side leaves unchanged. The server knows only the copies that it made itself.

**Rejected.** A check at the push cannot tell Git's result from the user's choice, and would need a new override.

**Fix.** Setup installs a `pre-merge-commit` hook, which repeats the merge commit by commit. It stops before the commit if the
results differ, and `git commit` is the override. A failure of the check does not stop the merge.

**Cost.** Each stock merge is computed twice, and lists the changes of both sides' commits.

**Still open.** Git does not run that hook after a conflict, and a clone without setup has none:
`TestKnownIssuePullWithoutSetupDropsTheRevertOfACherryPickedCommit`.

**Model test.** Its user now commits a merge that the hook has stopped. Its oracle compared net changes, as Git does, and so
required the merge that drops a revert to succeed. A first correction exempted every merge whose sides had once had the same version of a text file.
That weakened no check for a loss, but it accepted any refusal of such a merge, and nothing checked undos in text. Now only a conflict at a file with an
undone change is accepted, a `git causal merge` that succeeds must keep the undo, and a stock merge may stop without a conflict only with the hook's message.

**Tests.** `TestPullStopsBeforeItDropsTheRevertOfACherryPickedCommit` and `TestStockMergeStopsBeforeItDropsTheRevertOfASquashedChange`.
