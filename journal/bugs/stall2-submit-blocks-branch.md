# One submit blocked all others to its branch

**Found by** model testers of the API and of large input. A submit of 30,000 files beside plain pushes, or of 400 commits with repeated subtrees, held the branch after its client had left.
Twelve large submits took 1.6 GiB with a `memory_limit` of 256 MiB.

**Cause.** A submit counted as small by its pack's size, and was evaluated inside the sequencer, without its request's context or budget.

**Fix.** A submit is sized by its changed files. A large one is evaluated and staged outside the sequencer, under its request's context and budget.

**A second cause.** Within the budget, the leader still took 667 to 763 MiB, against a documented 687 MiB: see [the feed's history](feed-history-ignores-memory-limit.md).

**Tests.** `TestSubmitsLandWhileALargeOneIsStaged` and `TestSubmitOfManyFilesInASmallPackWaitsForTheMemoryBudget`.
