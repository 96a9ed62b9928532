# The abort of a squash left its autostash unapplied

**Found by** a model tester of the client's fixes.

**Symptom.** With `merge.autoStash`, an edit stayed in the stash list, without a message.

**Cause.** `git reset --merge` stores `MERGE_AUTOSTASH`, whereas `git merge --abort` applies it.

**Fix.** The abort applies it, and prints the command to do so if a later edit blocks that.

A reftable clone has no such file, so `readPseudoRef` asks Git for that ref too.

**Test.** `TestAbortOfASquashAppliesOrReportsTheAutostash`.
