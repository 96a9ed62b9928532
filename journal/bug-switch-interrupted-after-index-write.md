# A submit published a switch that had written the index but not HEAD

**Found by** a rerun of the original script for an interrupted switch, which failed once in four runs.

**Symptom.** After Ctrl-C in `git switch`, `submit -m` published the target's deletes and older files.

**Cause.** Git removes files, writes files, writes the index, runs `post-index-change`, and moves HEAD. `ListLeftovers` assumed that
the index comes last, and took every staged change for the user's. Setup's hook widens the window before HEAD moves.

**Fix.** Staged changes need a confirmation if they cover the whole difference between HEAD and a ref's tip or a recent commit, and
either the index caches a tree of that commit, or it is a tip, several files match, and another change is staged. `git add`, `git rm` and `git checkout -- PATH`
invalidate that cache. A squash, `cherry-pick --no-commit` and `reset --soft` are recognized by their own records.

A switch to an older commit that stops between two files leaves none missing or truncated. Two files with older versions now suffice.

Interrupting a switch at each `unlink`, `rmdir`, `write`, `close`, `rename` and `wait4`, with `strace -e inject`, showed two more bugs. A changed mode
was no leftover, and the advised `git restore` failed where a directory had replaced a file. Both are fixed.

**Rejected.** Content alone would question each staged undo of the last commit. A marker from the hook dies with the same signal.

**Cost.** One more question for a staged copy of all of another branch's changes beside another change, or two older versions that were put back unstaged.
With a staged change, or two unstaged ones, `submit -m` and `status` read the root trees of up to 2,000 commits.

**Left.** `git add` after the interrupt can erase the evidence, and one older file alone counts as an edit:
`TestKnownIssueSubmitPublishesAPartlyRepairedCheckoutOfAnOlderCommit`.

**Tests.** `test/artist/interruptedswitch_test.go`.
