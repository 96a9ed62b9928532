# A carry replaced a sidecar of the same asset, and merged that of another

**Found by** a model tester of the client.

**Symptoms.** Two branches each added the missing `.meta` of an asset, and `lock --sync` replaced the trunk's GUID and settings. After a move whose old path was reused,
the carry applied the trunk's setting to both the moved asset and the new one.

**Cause.** Whether two GUIDs meant two assets was guessed from the GUID of the base.

**Fix.** They are two assets only at a path that a carried move has left or replaced, and that receives none of the branch's own sidecars. Elsewhere the GUID is merged like any line.

**Tests.** `TestCarryKeepsASidecarThatBothBranchesAddedWithDifferentGUIDs`, `TestCarryAppliesASettingOnlyToTheMovedAssetIfItsPathIsReused`.
