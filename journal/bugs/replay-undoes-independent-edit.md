# A replay undid an equal edit from another office

**Found by** a model tester of submits.

**Symptom.** A provisional push made a change and reverted it. Its replay removed the same change that another user had made independently.

**Cause.** Applied one at a time, the first commit was an identical write and the second a clean revert.

**Fix.** The push diverges unless that result equals the merge of the net diff.

**Cost.** It also diverges if the other office had cherry-picked the first commit.

**Test.** `TestSeriesThatUndoesAChangeOfTheTipIsAnOverlap`.
