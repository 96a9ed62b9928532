# A sole voter without its `lfs` volume acknowledged uploads

**Found by** a model tester of object storage.

**Symptom.** `/readyz` failed, but a client that reached the replica anyway pushed an asset. Mounting the volume then hid its only copy.

**Cause.** A replaced store made the replica unready, and nothing else. Only the Git directory had a refusal.

**Fix.** A sole voter's LFS directory takes no object without a record while it has replaced another store and is not filled, or after it was found
unmounted. The check wraps the store, so it also covers what a read replica forwards. Recorded objects pass, so `git lfs push --all` still refills it.

**Cost.** An object that was lost earlier blocks new uploads to a new directory until the admin deletes `objectsync.json`, as the refusal says.

**Regression.** A model tester of the fix found that one unpushed asset makes the whole batch of that command fail. The refusal now names the form that omits it.

**Not covered.** A replica that has no recorded object has nothing to miss, so it adopts the empty directory and is ready.

**Tests.** `TestSoleVoterWithoutItsLFSVolumeRefusesNewObjects` follows each of the three remedies. `TestUndoneStoreChangeIsReadyOnlyWithTheObjectsPushedMeanwhile`
relied on the bug. It now gets its hidden object by uploading a recorded one, and has the same assertions.
