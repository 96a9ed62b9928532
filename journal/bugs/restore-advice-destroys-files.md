# The advice to undo an interrupted switch destroyed uncommitted files

**Found by** a model tester of the client's latest fixes.

**Symptom.** The advised `git restore` overwrote an ignored file at the path of a staged delete, and removed the user's file in a directory that had replaced a file.

**Cause.** The client took a file for the user's only if `git status` listed it at a leftover's own path. `git restore` also removes whatever obstructs that path.

**Fix.** The client looks on disk at each path, below it and above it. If it finds a file that is no leftover, it names that file and prints no `git restore`.

**Rejected.** Taking such a delete for the user's would publish it whenever a program has left an ignored file there.

**Test.** `TestAdviceForAnInterruptedSwitchDestroysNoFileOfTheUser`.
