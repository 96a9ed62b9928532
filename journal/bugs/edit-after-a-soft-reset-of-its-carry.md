# An edit was refused after `git reset --soft` of its carry

**Found by** a model tester's seeded fuzzer of daily work.

**Symptom.** After `lock --sync`, `git reset --soft HEAD~` and an edit, `submit -m` refused the edit as not based on the head, and advised a rescue.

**Cause.** The new commit had the edit directly on the old version.

**Fix.** If the index still has the whole carry and one of its files is edited, `submit -m` first moves the branch back to the carry.

**Left.** After a mixed reset or `git add`, the clone looks the same as after `git reset --hard` and an edit of the old version, which must be refused.
The edit is also refused if the branch has moved since the reset.

**Regression.** The first version took a staged `git merge --squash` of the carried branch for such a reset, and then withheld its unedited assets.

**Test.** `TestEditAfterASoftResetOfItsCarryIsSubmitted`.
