# A replay left a new file in a directory that the other office had moved

**Found by** a model tester of the core, as a lead.

**Symptom.** One office renamed `old` to `new`, and the other added `old/two.txt`. The branch got both directories without a message.
Git reports a conflict there.

**Cause.** The replay merges path by path, and no path had changed on both sides.

**Fix.** The push diverges if the result has a directory that one side has removed, and that side has added a file with the name or
content of one that it deleted there.

**Cost.** One more diff of the push in each replay that is no fast-forward. The evidence is coarser than Git's, so a push can diverge
that Git merges cleanly.

**Limits.** A move that changes the name and content of every file counts as a removal. Submits got [the same check](submit-ignores-directory-move.md) later.

**Test.** `TestReplayDivergesIfOneOfficeAddsAFileToADirectoryThatTheOtherMoved`, in both directions.
