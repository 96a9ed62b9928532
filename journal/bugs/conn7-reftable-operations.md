# With reftable, submit published half of a cherry-pick

**Found by** a model tester of clients and connectors.

**How it showed.** `submit -m` exited 0 during an unfinished cherry-pick.

**Cause.** `CHERRY_PICK_HEAD`, `REVERT_HEAD` and `REBASE_HEAD` were read as files, which reftable does not write.

**Fix.** A clone with another ref format asks Git for them.

**Cost.** Two more processes per check in such a clone.

**Test.** `TestUnfinishedCherryPickAndRevertAreNoticedWithReftable`, with a Git that has reftable.
