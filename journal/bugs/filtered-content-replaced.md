# A restore and an abort replaced content that a clean filter drops

**Found by** a model tester of the client.

**Symptom.** A notebook's outputs were lost, although `merge` refused to replace them.

**Cause.** Both compared blob ids only.

**Fix.** `restore` refuses, and `abort` keeps or stashes the exact bytes. See [One check before a file is replaced](../one-check-before-a-replacement.md).

**Test.** `TestNoWriteLosesASavedByte`.
