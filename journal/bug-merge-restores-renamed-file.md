# A merge restored a file that the other side had renamed or deleted

**Found by** a model tester of submits.

**Symptom.** A user deleted a file and reverted that. `git causal merge` then undid another user's rename or delete of it.

**Cause.** The merge of a file one commit at a time took an equal intermediate version for the user's own change.

**Fix.** Its result replaces a clean one of Git only if a cherry-pick explains that version. Otherwise the file conflicts.

**Cost.** The revert of a change that the other side has squashed is a conflict too.

**Limits.** A rebase by `git causal submit` applies each commit as `git rebase` does, so it restores the file.

**Test.** `TestMergeConflictsIfARestoredFileWasIndependentlyRenamed`.
