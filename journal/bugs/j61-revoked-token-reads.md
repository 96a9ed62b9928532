# A cut-off replica serves reads to a revoked token (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

**Symptom.** A token is revoked during a partition, and still fetches from the isolated replica.

**Why no fix exists.** No message reaches that replica, so it must treat this token as it does all others. Refusing them all, at once or after a lease, breaks P5.
The token reads nothing that the majority accepted after the cut.

**Test.** `TestKnownIssueCutOffReplicaServesReadsToARevokedToken`.
