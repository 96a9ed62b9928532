# The test of a full replica's withdrawal missed its window twenty times

**Found by** a CI run on a busy machine: in `TestFullReplicaWithdrawsALockOfUnknownOutcome` every grant was confirmed in spite of the partition.

**Wrong guess.** That the window was too short. Longer delays and more attempts had been added for that.

**Cause.** The test cuts the link while the confirmation is in flight. A cut stalls TCP bytes in flight, but delivers datagrams. Replicas move from TCP to QUIC
some seconds after a link becomes long, so a fast run passed at once, and a slow one could never pass.

**Fix.** The test's links block UDP from the start. Its assertions are the same.
