# The correction of a merge left a moved asset at two paths

**Found by** the model test, seeds 5101009 and 5101066.

**Symptom.** A stock merge put an asset at a path that no chain has it at. In 5101009 Git followed a renamed directory with an incoming file. In 5101066 it applied an edit
to the destination of a retracted move. The user moved the file again, the push was refused, and the advised `git causal merge` left the asset at its chain's path and at the new one.

**Cause.** The correction puts the asset back, and then repeats the user's move, whose source no longer exists. What remains of that commit is a create. `isRestoredOnlyInBase`
made this a conflict only if the source's chain had a delete above its base link, or a retracted move with the same bytes. Here that chain was at its base link.

**Fix.** The condition on the base link is removed. A repeated move whose source existed only as an unpushed edit is a conflict, for which `merge` advises a `rescue`.
The `restore` of that version goes to the chain's path.

**Cost.** The user repeats the move.

**Tests.** The model scripts `correction-of-a-merge-below-a-move-of-a-relocated-file` and `correction-of-a-merge-below-a-move-of-a-renamed-edit`.

**Wrong guess.** That seed 5100253, with the same report, had this cause. It is [a fault of `restore`](restore-of-a-relocated-incoming-file.md).
