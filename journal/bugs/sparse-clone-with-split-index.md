# A sparse clone failed with core.splitIndex

**Found by** a model tester of the client.

**Symptom.** Every attempt ended with "cannot use split index with a sparse index".

**Cause.** The clone always asks for a sparse index.

**Fix.** It turns the setting off in that clone.

**Test.** `TestSparseCloneWorksWithASplitIndex`.
