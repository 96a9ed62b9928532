# One corrupt byte at a replica made every backup call the branch lost

**Found by** a model tester of the operator's tools.

**Symptom.** With a pack of 17 MB, `backup --skip-lost` exited with 0 without `main`, which two peers had.

**Cause.** Git sends stored objects unchecked, so only the backup noticed, and it counted a failed transfer as a loss.

**Fix.** The second attempt sets `verify_packs`, so the replica scrubs and repairs first. A transfer that fails again ends with exit code 1, also with `--skip-lost`.

**Cost.** After a failed transfer the replica reads that repository's packs once.

**Tests.** `TestBackupMakesItsReplicaRepairACorruptPack`.
