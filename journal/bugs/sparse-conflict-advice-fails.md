# The advice after a conflict failed in a sparse clone

**Found by** a model tester of sparse clones, with Git 2.56.

**Symptom.** If the user kept a delete, the printed `git add --sparse PATH && git commit --include PATH` exited with 128.

**Cause.** `git add` had removed the path from the index, and newer Git refuses an unknown path after `--include`.

**Fix.** The advice is `git update-index --add --remove PATH && git commit`. The first attempt kept `git add --sparse`, which a second tester showed to refuse a delete outside the cone.
The second lacked `--ignore-skip-worktree-entries`, and a third tester made it delete a resolved file that had left the checkout.

**Test.** `TestAdviceOfAConflictInASparseCloneCanKeepADelete`, and the test after it.
