# A sole voter without an object adopted an empty mount point

**Found by** a model tester of assets (the second half of assets 16). [The earlier fix](sole-voter-uploads-below-mount-point.md) listed it as not covered.

**Symptom.** The first push was acknowledged, and the next mount hid its only copy.

**Cause.** A replaced store is adopted once it has every recorded object, which an empty directory has if there is none.

**Fix.** Without any record, a sole voter does not adopt a replaced directory. The log and the refusal of an upload name both cures.

**Test.** `TestSoleVoterWithoutAnyObjectDoesNotAdoptAMountPoint`.
