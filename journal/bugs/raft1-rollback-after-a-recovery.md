# A sole voter served a rollback to before its recovery

**Found by** a model tester of rollbacks.

**Symptom.** A sole voter was rolled back, recovered, and rolled back to the same snapshot without a reboot. It granted a held lock again.

**Cause.** The witness kept one confirmed member id, and the recovered id overwrote it.

**Fix.** The witness keeps the last 64 ids that were confirmed or that a confirmed start replaced. While a replaced log waits, the witness
still describes the latest log, so that the latest disk is accepted again.

**Test.** `TestRollbackToBeforeARecoveryIsDetected`.
