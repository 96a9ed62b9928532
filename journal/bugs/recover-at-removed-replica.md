# `recover` at a removed replica succeeded beside a working majority

**Found by** a model tester of the operator's tools.

**Symptom.** It advised emptying that majority's disks.

**Cause.** Its peers answered 403, as does one without a log.

**Fix.** A peer answers 410 to a name that its cluster has removed, and `recover` refuses on that, unless its own log has added it again. The first version lacked that exception, and a model tester was refused at both survivors. 403 stays for a peer that has no table, or whose log ends before the caller joined.

**Tests.** `TestRecoverRefusesARemovedReplica`, `TestAPeerThatKnowsOfARemovalRefusesARecoveryUnlessTheReplicaWasAddedAgain`.
