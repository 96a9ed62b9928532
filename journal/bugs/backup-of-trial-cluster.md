# A trial restore was backed up into the real cluster's directory

**Found by** a model tester of the operator's tools.

**Symptom.** A plain restore took the trial's snapshot, and a purge in the trial deleted a head of the real cluster from every snapshot. Each command exited with 0.

**Cause.** A directory did not record its cluster.

**Fix.** `causal-backup.json` does. See [the decision](../backup-directory-owner.md).

**Cost.** A cluster that is restored at other URLs needs `--replace-cluster` once.

**Tests.** `TestBackupDirectoryRefusesEveryClusterButItsOwner`.
