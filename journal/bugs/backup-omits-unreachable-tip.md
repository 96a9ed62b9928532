# A backup whose replica lost its majority wrote a snapshot without a branch

**Found by** a model tester of the operator's tools.

**Symptom.** With `--skip-lost` it exited with 0, although two peers had the push.

**Cause.** The replica omitted a tip that it could not fetch as it does a lost one.

**Fix.** Only a tip that the peers lack is omitted. Any other failure reaches the backup, which checks the majority.

**Tests.** `TestBackupPackIsRefusedIfThePeersCannotBeAsked`.
