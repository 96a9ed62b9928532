# A rescue removed pushed edits after the user had merged the originals of a rebase

**Found by** the model test, seed 4101055 (`edit-lost`). A user rebased a pushed branch, merged the pushed commits as advised, and ran `rescue`.
The next forced push removed the branch's pushed edits of all rescued files. The rescue branch kept them.

**Cause.** If a rescued file conflicts in a merge, the rescue replaces that merge by a squash without any rescued file.
[`restorePushedVersions`](bug-rescue-drops-pushed-edits-of-a-rebase.md) looked for pushed commits that HEAD lacks, and HEAD still had the merge.

**Fix.** `findRewrittenTip` also returns the pushed commit that HEAD has and the rebuilt branch lacks.

**Test.** `TestForcedPushKeepsThePushedEditAfterARescueSquashesTheMergeOfTheOriginals`.

**Wrong guess.** A retracted file among the rescued ones does not cause the squash.

**Still open.** The seed fails with the fix too. Its lost edit is in the conflicting file itself, whose two versions the merge planner cannot order.
The file had been made mergeable and lockable again. `submit` names it in the warning beside the forced push, and advises a merge first.
Nine short scripts with that attribute change did not reproduce it.
