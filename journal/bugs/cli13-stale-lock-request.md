# Lock succeeded with a stale file, or without a file of the directory

**Found by** a model tester of the working copy.

**Symptom.** `lock --wait` granted a file after the user had switched to a branch with an older version. `lock --sync DIR` pulled
a new file of the directory and did not lock it.

**Cause.** HEAD and the list of files were read once, at the start of the command.

**Fix.** At its turn, the command reads HEAD again: it follows a commit, and refuses after a switch. Each sync expands the paths
and their sidecars again.

**Cost.** Three more Git processes at the turn.

**Tests.** `TestWaitFollowsACommitAndRefusesAfterASwitch`, `TestSyncOfADirectoryLocksThePulledFiles`.
