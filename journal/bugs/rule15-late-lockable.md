# A branch could not lock its own file after `main` made it `lockable`

**Found by** a model tester of the chain rule. The refusal named `main`'s tip as a newer edit of a file that `main` never had, and
`lock --take` advised itself.

**Cause.** Edits of text are not links. Once the file needed a lock, its head was the trunk's content, and the branch's newer text was off-chain, like an older one.

**Fix.** While the head is a base link without content, a text file that a branch created counts as on top of it, for a lock, an edit and a merge. The first
branch to make a link wins, and the others are then behind. The check reads the merge bases of the branch and the trunk.

**Failed attempts.** The first fix also covered text that the branch had only edited. That broke the client's working advice for it, to take the head
and restore. It also granted the lock to a working copy that lacked its branch's newer text; the base must now have the tip's version.
`git causal merge` still asks about such a version. Selecting it automatically was tried and taken out: `TestMergeAsksAboutAnEditFromBeforeTheFileWasLockable`
requires the question, and both answers work.

**Tests.** `TestBranchLandsItsTextFilesAfterTheTrunkMadeThemLockable`, and the scenario `text_of_a_branch_stays_editable_when_the_trunk_makes_it_lockable`.
