# A merge from another scope discarded an edit without a choice

**Found by** model testers of the chain rule and of the journal, in four forms: a rollback on a release was replaced by a merge
of `main`; a squashed and reverted branch came back; a choice in one release let another release overwrite `main`; and a release
that had taken `main`'s edit and then restored its own version removed that edit from `main`. The last was in
[contains-the-head.md](../contains-the-head.md) as accepted.

**Cause.** The rule asked whether any scope that had a merged commit also had the head's bytes somewhere below the merged
version. That reads the order of a chain as derivation, which a revert or an overwrite breaks, and reads equal bytes as the same edit.
The model test excused exactly these cases.

**Fix.** `lineage.go` follows the merged version backwards. A revert continues at the link that it restores, and a version that a
merge took continues in the scope that supplied it. So no link has to record that it overwrote one, and old chains are covered. A link is
the head by ancestry, or by bytes that this scope has had only once. The search also stops below the highest link that the
merging side has in its history, since a head with older bytes has undone that link.

**Wrong guesses.** The first version took any merge for proof that the head came from the other scope. Seeds 407 and 592 of the
model refuted it: a merge that keeps the version of a commit from before the cut is a revert. It also asked for a choice whenever the
other scope reverted to a version that this one never had, which would have stopped a release with no edits of its own from following `main`.
Requiring ancestry for every delete made a conflict of a squashed move that was then undone; two moves of one version to one path now count as the same.
The exception for a scope that reverts its own edits again matched bytes: a model tester showed that a release which had only merged another
release's fix passed for its author. The source must now have made the version, or have merged it before this scope took it from there.

**Cost.** A revert of this scope's edit that was made in another scope now needs a choice when it is merged back.
Bytes that a holder copies from a third scope in an ordinary commit still count as their edit of the previous version.

**Tests.** The scenarios in `lineage.txtar`, and `TestRandomHistoriesAgreeWithTheModel`, which now excuses nothing. It passed
3,000 seeds of each variant.
