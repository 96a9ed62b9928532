# `recover` ignored a later log without a state

**Found by** a model tester of recovery and import.

**Symptom.** A running voter had the latest log but no state. `recover` on an older replica said that it had no log, and dropped its edit.

**Cause.** Such a replica reported an empty log, because no recovery can start from it. One can, once it has fetched the older replica's state.

**Fix.** It reports its log, and `recover` refuses with those steps.

**Left.** If that voter is down during `recover`, no state that fits its log remains, and its later entries cannot be used.

**Test.** `TestRecoverRefusesToDropTheLaterLogOfAReplicaWithoutState`.
