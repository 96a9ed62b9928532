# A submit published a switch that had written the index but not HEAD

**Found by** a rerun of the original script for an interrupted switch, which failed once in four runs.

**Symptom.** After Ctrl-C in `git switch`, `submit -m` published the target's deletes and older files.

**Cause.** Git removes files, writes files, writes the index, runs `post-index-change`, and moves HEAD. `ListLeftovers` assumed that
the index comes last, and took every staged change for the user's. Setup's hook widens the window before HEAD moves.

**Fix.** Staged changes need a confirmation if the index caches the root tree of a ref's tip or a recent commit. `git add`, `git rm`, `git mv` and
`git checkout -- PATH` invalidate that cache. A squash, `cherry-pick --no-commit`, `stash pop --index` and `reset --soft` are recognized by their own records.

Interrupting a switch at each `unlink`, `rmdir`, `write`, `close`, `rename` and `wait4`, with `strace -e inject`, showed two more bugs. A changed mode
was no leftover, and the advised `git restore` failed where a directory had replaced a file. Both are fixed.

**Rejected.** Content alone would question each staged undo of the last commit. A marker from the hook dies with the same signal.

The first fix also inferred a switch from staged content, which [questioned and slowed plain use](staged-changes-taken-for-a-switch.md).

**Cost.** One more question if an aborted `git commit`, or a stock checkout that preserves staged changes, leaves exactly another commit's tree in the index.

**Left.** A change that is staged or committed before or after the interrupt erases the evidence, and older files with none missing or truncated count as edits:
`TestKnownIssueSubmitPublishesAnInterruptedSwitchThatLooksLikeTheUsersWork`, `TestKnownIssueSubmitPublishesAPartlyRepairedCheckoutOfAnOlderCommit`.

**Tests.** `test/artist/interruptedswitch_test.go`.

**A later gap.** A model tester of the fix found that `lock --sync` erased the cached tree, so the next submit published the switch. Every update of the working tree
now records that tree as an unfinished write first. `TestSyncKeepsTheEvidenceOfAnInterruptedSwitch` shows it.
