# A push took the user's own delete for a carry from another scope

**Found by** the model test, seeds 4101017 and 4101007 (`harmless-refused`). A user takes another branch's delete or move with `lock --take`,
switches to the trunk of another scope, locks the file there, and deletes or moves it. The push was refused as work from another branch.

**Cause.** `listRecommittedCarries` compared the commits with the working copy's last carry, whatever its scope, and any two deletes are equal.

**Fix.** The record of the private branch has its scope. In another scope the carry counts only if the user's commits also repeat
another change of its local branch, as a squash does. It still counts if that branch was deleted, or the record is of an earlier release.

**Rejected.** Ignoring every carry of another scope, or every delete, would let a squash publish a carried one.

**Tests.** `TestOwnDeleteIsAcceptedBesideItsCarryInAnotherScope`, `TestSquashOfACarriedDeleteIntoAnotherScopeIsRefused`, and the script
`push-of-a-delete-that-another-scope-has-carried`.
