# No backup succeeded between `member add` and the start of that voter

**Found by** a model tester of the operator's tools.

**Symptom.** It needed an object that was imported as missing.

**Cause.** The search for such objects counted a voter that had never started.

**Fix.** It counts the voters that are not new.

**Tests.** `TestBackupDoesNotWaitForAVoterThatHasNeverStarted`.
