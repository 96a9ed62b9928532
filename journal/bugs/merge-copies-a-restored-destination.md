# A merge put the source of a retracted move beside the user's edit of its destination

**Found by** the model test, seed 4100212 (`copied-unasked`). A branch moved an asset and then deleted it. Another user put the destination back, without pushing.
The move and the delete were retracted. That user's next `git causal merge` restored the source, and kept the destination too.

**Cause.** The planner stops at such a split only if the push check refuses the edit. Above the retracted delete, that check takes the edit for a new file.

**Fix.** `markEditsOfVoidMove` counts the edit as refused, so the merge advises `rescue`.

**A second fault** appeared when the model followed that advice. `restore` of the rescued version wrote the destination beside the source, because it related
a created file only to a live delete. It now also does so to a retracted one, and asks for the path.

**Test.** The model's script `merge-below-a-restore-of-a-retracted-deleted-destination`, which fails without either fix.

**Rejected.** A choice with `--ours` or `--theirs`: both sides have the retracted version of the source, so either choice would publish it.
