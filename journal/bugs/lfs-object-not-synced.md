# An LFS object was not synced before its commit

**Found by** a model that reviewed the client.

**Symptom.** By the code, a power loss could leave a commit whose object is truncated, after a rescue or an abort had replaced the only other copy. No power loss was simulated.

**Cause.** Git objects were synced, and LFS objects were not.

**Fix.** A working file is synced before it gets its name in the store. That costs one `fsync` per changed asset, up to 16 at once. For downloads, see [the later bug](client-power-loss.md).

**Test.** `TestObjectGetsItsNameOnlyAfterASyncOfAllBytes`.
