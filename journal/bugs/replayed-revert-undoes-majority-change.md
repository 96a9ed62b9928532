# A revert in a second provisional push undid the majority's equal change

**Found by** a model tester of the core.

**Symptom.** Both offices made one change. The cut-off user reverted hers in a second push, and its replay removed the majority's.

**Cause.** `checkNetChanges` saw one entry. After the first replay, nothing showed that the change had two authors.

**Fix.** If a revert of the merged change would not restore the branch's version of a path, `CheckLaterChanges` applies that
path's later versions in the journal. The push diverges if a step differs from the merge of the net change. The later pushes to
that path then diverge as dependent.

**Cost and limits.** The first push diverges, even if the revert is another user's. A revert that is pushed after the first push
was replayed is an ordinary revert of the merged change.

**Test.** `TestReplayOfALaterPushDoesNotUndoAnEqualChangeOfTheMajority`.

**Rejected options.** Diverging whenever a later entry changes the path would also stop edits of other lines. Simulating for every
merged path would run `git merge-file` a quadratic number of times. Neither was built.
