# A sync restores the source of a retracted move beside its republished destination (open)

**Found by** the model test, seed 7101092 (`copied-unasked`). Commit `5dbbac8` fails too.

**Symptom.** A branch moves an asset back over its redirector, and that move is retracted. The trunk replaces the move's source with another asset, merges the branch
with stock Git, and publishes the retracted destination again with `submit --overwrite`. On the branch, `lock --sync` of the destination then also restores
the source's version from before the move, so the asset has two paths. Nothing is lost, and the carry is not published by itself.

**Cause**, from the commands' output and from reading `leaveVoidLinks`. A carry that leaves one void link of a move also leaves the other, for the lowest live link that it can take.
That assumes that the destination no longer has the asset. Here its head has the asset again, and only the source's head has the replacement.

**Not fixed.** No fix was tried. The source would have to be raised to its position at the revision that republished the destination.

**Test.** The model's expected failure `open/sync-of-a-republished-half-of-a-retracted-move`.
