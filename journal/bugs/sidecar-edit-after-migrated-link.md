# After an upgrade or an import, the branch with all edits of an asset could not lock it

**Found by** a model tester of the operator's tools.

**Symptom.** A branch had changed an asset with its sidecar, and then only the sidecar. The lock named an ancestor of that branch as a newer edit.

**Cause.** The first version of the sidecar got a link, and an unlinked edit counted as ahead only of a base link.

**Fix.** It counts as ahead of any head that it was made on top of. That also cures data that is already migrated, which linking the tip's version would not.

**Tests.** `TestMigrationFinishesInARepositoryWithALostTip`, `TestImportedBranchWithALaterSidecarEditLocksItsAsset`.
