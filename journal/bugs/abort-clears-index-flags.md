# An abort cleared skip-worktree, and a submit published the hidden edit

**Found by** a model tester of the client.

**Symptom.** After the abort of a rebase, a local password file reached the trunk. A new executable bit was dropped, and an intent-to-add file was staged as empty.

**Cause.** The abort staged each edit so that Git would reset it, and then wrote entries without flags. It compared only blob ids.

**Fix.** It leaves such a file and its entry alone, and every write copies the flags of the entries that it replaces. See [One check before a file is replaced](../one-check-before-a-replacement.md). `TestAdvisedAbortKeepsUncommittedEdits` had expected the staged empty file.

**Test.** `TestAbortKeepsFlagsModesAndIntentToAdd`.
