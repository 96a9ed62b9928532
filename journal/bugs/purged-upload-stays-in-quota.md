# A purged upload still counted toward its user's quota

**Found by** a model tester of assets (assets 9).

**Cause.** Only a new record or a collection released a charge.

**Fix.** The eraser releases it, on every replica and also after a snapshot.

**Test.** `TestAPurgedUploadLeavesItsUsersQuota`.
