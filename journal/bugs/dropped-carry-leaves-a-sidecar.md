# Dropping a carry below a merge left a sidecar at both paths

**Found by** the model test, seed 4101067 (`sidecar-separated`).

**Symptom.** A user carries a move back, and merges a branch that has only the first move, so the merge keeps the old path. `unlock` or `submit` drops the
unedited carry and repeats the merge. The asset then moved, and its `.meta` was published at both paths.

**Cause.** The carry changes no sidecar, so only the asset is a dropped path. `repeatResolutions` omitted the asset's resolution, and repeated its sidecar's.

**Fix.** `findRelocatedSidecars` omits the sidecar's resolution at both paths, which it pairs by GUID. Git's rename then takes an edit of the sidecar along.
A sidecar that the user edited in the merge itself, that conflicts, or that has no GUID keeps its resolution, so that no edit is lost.
It is then at both paths (`TestKnownIssueSidecarIsAtBothPathsWhenAMergeLosesTheCarryOfAMoveBack`).

**Wrong guess.** The stock pull's rename/delete conflict and the `rescue` in the seed are not needed.

**Test.** `TestSidecarFollowsItsAssetWhenAMergeLosesTheCarryOfAMoveBack`.
