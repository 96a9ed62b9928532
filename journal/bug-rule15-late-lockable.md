# A branch could not lock its own file after `main` made it `lockable`

**Found by** a model tester of the chain rule. The refusal named `main`'s tip as a newer edit of a file that `main` never had, and
`lock --take` advised itself.

**Cause.** Edits of text are not links. Once the file needed a lock, its head was the trunk's content, and the branch's newer text was off-chain, like an older one.

**Fix.** While the head is a base link, text whose branch forked from that link counts as on top of it, for a lock, an edit and a merge. The first
branch to make a link wins, and the others are then behind. The check reads the merge bases of the branch and the trunk.

`git causal merge` still asks about such a version. Selecting it automatically was tried and taken out: `TestMergeAsksAboutAnEditFromBeforeTheFileWasLockable`
requires the question, and both answers work.

**Tests.** `TestBranchLandsItsTextFilesAfterTheTrunkMadeThemLockable`, and the scenario `text_of_a_branch_stays_editable_when_the_trunk_makes_it_lockable`.
