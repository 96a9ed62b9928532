# SUB7: a cut-off replica acknowledged a submit and stored nothing

**Found by** a model tester of recorded histories.

**Symptom.** The replica's stale tip had the submitted change, which the majority had since undone. The submit was called
committed.

**Cause.** Equal content was taken for an earlier attempt of the same submit, on the server and again in the client's retry.

**Fix.** That of SUB6 and CI1. The client reports success without a push only on a tip that a majority has confirmed.

**Cost.** That of SUB6.

**Test.** `TestCutOffReplicaTakesNoEqualContentForALandedSubmit`.
