# A merge restored a file that the other side had renamed or deleted

**Found by** a model tester of submits.

**Symptom.** A user deleted a file and reverted that. `git causal merge` then undid another user's rename or delete of it.

**Cause.** The merge of a file one commit at a time took an equal intermediate version for the user's own change.

**Fix.** Its result replaces a clean one of Git only if a cherry-pick explains that version. Otherwise the file conflicts.

**Cost.** The revert of a change that the other side has squashed is a conflict too.

**Same mistake elsewhere.** The rebase in `git causal submit` and `sync` undid an equal edit too. They now merge in that case, which shows the conflict.

**Test.** `TestMergeConflictsIfARestoredFileWasIndependentlyRenamed` and
`TestSubmitOfAChangeAndItsRevertConflictsWithAnIndependentEqualChange`.
