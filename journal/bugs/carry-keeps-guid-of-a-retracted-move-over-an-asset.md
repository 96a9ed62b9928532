# A carry keeps the GUID of a retracted move over another asset

**Found by** the model test, seed 7101122 (`sidecar-separated`). It also fails at `5dbbac8`. Open.

**Symptom.** A branch moves an asset with its sidecar over another asset, and the move is retracted. `lock --sync` on that branch puts both assets back, but the destination keeps the moved sidecar. Two sidecars then have one GUID, the replaced asset's GUID is only in the history, and no message says so.

**Cause**, from reading the code. The carried revision is an ancestor of the branch, so `sidecarMerge.mergeFile` has it as the base, and keeps the branch's sidecar as the only change. `isOtherAsset` knows only the moves of the carried links, and a retracted move is not among them. It also requires a GUID that differs from the base's.

**Fix.** None was attempted. The carry must tell a GUID that came with a retracted move from one that the user generated, which has to stay.

**Test.** `test/model/testdata/open/carry-after-a-retracted-move-over-another-asset.steps` is an expected failure.
