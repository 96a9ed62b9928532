# An unstaged move back counts as an interrupted switch (open)

**Found by** a model tester of the client, with a seeded fuzzer.

**Symptom.** A user moves an asset back to a path at which another branch has the same version. `submit -m` asks for a confirmation. Nothing is lost, and the printed command works.

**Cause.** The working tree equals what an interrupted switch to that branch leaves: the old path is missing, and the other has that branch's version.

**Not fixed.** No change was tried. The files cannot tell the two apart, and accepting them would publish the leftovers of a real interruption.

**Test.** `TestKnownIssueUnstagedMoveBackCountsAsAnInterruptedSwitch`.
