# A submit of a file in a submodule succeeded without it

**Found by** a model tester of the client.

**Symptom.** It said "Nothing to submit" and exited with 0.

**Cause.** Only locks checked whether a path is in a submodule.

**Fix.** `submit` refuses a path below a link in the index.

**Test.** `TestStatusListsTheSubmoduleUpdateThatASubmitRecords`.
