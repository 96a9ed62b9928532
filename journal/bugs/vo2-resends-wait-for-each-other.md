# Two users' resends waited for each other

**Found by** a model tester of the operator's fixes.

**Symptom.** Alice reverted bob's edit, and he applied it again. After a restore both resends refused. Her `--all` lacked an LFS
object of his, and his last edit then conflicted with his own version.

**Cause.** One dependent commit made `resend` refuse the user's earlier commits too.

**Fix.** Before it refuses, `resend` sends the longest prefix that applies and precedes another user's missing commit. Alternating
resends then converge. Lost work with a retract or a pending forced push is still refused as a whole.

**Merges.** They were excluded at first, and 8 of 36 random histories with `git pull` merges then needed `--all`. With them, none of those does. A merge never ends a prefix.

**Failed attempt.** Pushing the prefix's original commits. The server rebuilt them, so they no longer counted as missing, and the
other user's `resend` copied them again and reported a false dependency. The client now copies the prefix.

**Test.** `TestAlternatingResendsRestoreMutuallyDependentCommits`.
