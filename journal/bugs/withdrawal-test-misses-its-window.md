# The test of a full replica's withdrawal missed its window twenty times

**Found by** a CI run on a busy machine: in `TestFullReplicaWithdrawsALockOfUnknownOutcome` every grant was confirmed in spite of the partition.

**Wrong guess.** That the window was too short. Longer delays and more attempts had been added for that.

**Cause.** The test cuts the link while the confirmation is in flight. A cut stalls TCP bytes in flight, but delivers datagrams. Replicas move from TCP to QUIC
some seconds after a link becomes long, so a fast run passed at once, and a slow one missed while it stayed on QUIC.

**Fix.** The test's links block UDP from the start. Its assertions are the same.

**Check.** With 25 s of a long link added before the first attempt, one run without the fix needed at least four attempts, and three runs with it needed one each.
