# A push from inside `.git` failed

**Found by** a model tester of the client's fixes.

**Symptom.** `git -C .git push` failed in a sparse clone.

**Cause.** The check for unseen edits needs the working tree, which Git does not look for there.

**Fix.** The remote helper sets `GIT_WORK_TREE` at its start.

**Failed attempt.** Setting it only for the check left the clone's credential helper without a working tree.

**Left.** Git LFS runs outside the remote helper, so that credential helper still fails for its uploads from there.

**Test.** `TestPushFromTheGitDirectoryOfASparseClone`.
