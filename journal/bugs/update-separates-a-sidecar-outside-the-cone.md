# An update removed an asset or its sidecar outside the sparse checkout

**Found by** a model tester of sparse clones, with a seeded fuzzer.

**Symptom.** A user had their own asset and its `.meta` on disk outside the cone. An update that changed one of them removed it, and left the other.
An editor then generates another GUID or deletes the sidecar, and a move of the asset leaves its sidecar behind.

**Cause.** Git omits each updated file outside the cone, while [the unchanged ones stay](update-hides-changes-outside-the-cone.md).

**Fix.** `checkOutPartners` writes the new version of a file on disk whose asset or GUID sidecar stays there.

**Cost.** The update downloads such an asset.

**Test.** `TestUpdateKeepsAnAssetAndItsSidecarTogetherOutsideTheCone`.

**Regression.** The first version wrote an LFS pointer if the attribute was in a file outside the cone, a model tester found. Those files are now written to the temporary tree first.
