# A rescue removed pushed edits after the user had merged the originals of a rebase

**Found by** the model test, seed 4101055 (`edit-lost`). A user rebased a pushed branch, merged the pushed commits as advised, and ran `rescue`.
The next forced push removed the branch's pushed edits of all rescued files. The rescue branch kept them.

**Cause.** If a rescued file conflicts in a merge, the rescue replaces that merge by a squash without any rescued file.
[`restorePushedVersions`](rescue-drops-pushed-edits-of-a-rebase.md) looked for pushed commits that HEAD lacks, and HEAD still had the merge.

**Fix.** `findRewrittenTip` also returns the pushed commit that HEAD has and the rebuilt branch lacks.

**Test.** `TestForcedPushKeepsThePushedEditAfterARescueSquashesTheMergeOfTheOriginals`.

**Wrong guess.** A retracted file among the rescued ones does not cause the squash.

**Still open.** The seed fails with the fix too. Its lost edit is in the conflicting file itself, whose two versions the merge planner cannot order.
The file had been made mergeable and lockable again. `submit` names it in the warning beside the forced push, and advises a merge first.
The script `open/forced-push-after-a-rescue-of-an-edit-from-before-locks` shows it in seven steps, without a merge: the edit was pushed while the file needed no lock,
and another branch has edited the file since it needs one.

The pushed version is not on the chain, so on the new base it can land only by overwriting that other edit. The rescue branch has it, and `restore --overwrite` puts it back.

**Failed attempt.** The rescue could end with a merge of the pushed commits that keeps their version, so that no push drops it. With that merge made by hand,
the server refuses `submit` and the forced push as `behind`, and advises `rescue` again. The advice would loop.
