# A squash hid two moves of one asset from an import

**Found by** a model tester of the operator's fixes, with random histories.

**Symptom.** Branch A edits an asset. B, on top of it, reverts the edit and moves the asset, and A squashes B. The trunk moves the asset elsewhere.
The import reported no fork, and both destinations could be locked.

**Cause.** The squash changes the name and the bytes, so it shows no move, and A's destination was adopted as a new file. B's commit shows the move, but
only carries that link, and moves were detected among edits alone.

**Fix.** An import also detects a move whose destination another commit has just linked. Unless a branch's delete of the source is a link, the destination is a fork. If it is one, the destination forks whenever the source does.

**Wrong guess.** The edit, the revert and the move on one branch seemed to suffice. That history was already reported.

**Failed attempt.** Accepting any destination reported a move and its revert as a fork, in 3 of 500 random histories. The destination must have no move.

**Left.** If the source has deleted B, the squash is a rename without evidence.

**Tests.** `import_reports_a_move_whose_destination_a_squash_has_created` in `imports.txtar`. The scripts beside it guard the fix.
