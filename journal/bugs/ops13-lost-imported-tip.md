# The push of a lost tip refused imported history

**Found by** a model tester of recovery and import.

**Symptom.** After `restore --skip-lost`, the documented push to `refs/restored/` failed with "only an import accepts this".

**Cause.** A push may have an old encoding only in objects that are stored, and these were lost.

**Fix.** A push that only sends lost tips to `refs/restored/` is received like an import. The state names those tips, so their history was accepted.

**Left.** The tolerance covers that push's whole pack, and not only the objects that the tips reach.

**Test.** `TestLostImportedTipWithALegacyEncodingCanBePushed`.
