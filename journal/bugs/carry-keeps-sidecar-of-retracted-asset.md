# A carry left a retracted asset's sidecar beside another asset

**Found by** the model test, seed 6100181 (`sidecar-separated`).

**Symptom.** Two branches created different assets at one path, and one was retracted. `lock --sync` on that branch took the other asset, but reported a conflict in its sidecar, and kept the old GUID.

**Cause.** `isOtherAsset` accepted two GUIDs as two assets only at the path of a move.

**Fix.** It also does so if the merge base has neither file, and the branch has no live link of the asset.

**Rejected.** Accepting every pair of added sidecars would replace a GUID that the user generated for a shared asset.

**Tests.** `TestCarryReplacesTheSidecarOfARetractedAssetAtTheSamePath`. `TestCarryReportsTwoSidecarsThatWereAddedForOneAsset` guards the rejected case.
