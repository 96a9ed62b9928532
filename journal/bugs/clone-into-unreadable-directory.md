# A clone reset the branch of an unreadable destination

**Found by** a model tester of the client.

**Symptom.** `clone --single-branch` exited with 0, and an unpushed commit was off its branch.

**Cause.** A failed listing counted as an empty directory.

**Fix.** Only an absent destination counts as empty.

**Test.** `TestCloneRefusesADestinationThatItCannotList`.
