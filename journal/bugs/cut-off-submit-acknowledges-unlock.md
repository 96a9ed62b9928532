# A cut-off replica acknowledged `-o unlock`, and released nothing

**Found by** a model tester of the core.

**Symptom.** A submit kept its locks. Its repetition with `-o unlock` at a cut-off replica succeeded, and the locks stayed.

**Cause.** A submit that had landed was answered from the local state, whatever its options.

**Fix.** It is refused as `no_quorum` if the first submit kept locks and the user still holds any.

**Test.** `TestCutOffReplicaRefusesARepeatedSubmitThatMustReleaseLocks`.
