# SUB9: a replay undid a forced update

**Found by** a model tester of objects and replays.

**Symptom.** A branch was created provisionally, pushed through another office, and amended there. The replay brought the removed
commit back.

**Cause.** An entry for a branch that the state lacks has epoch 0, which no later epoch can be compared with.

**Fix.** A forced update also rewrites the branch's deletion marker, whose version every entry has.

**Cost.** One marker for each branch that was ever forced.

**Test.** `TestReplayDivergesAfterAForcedUpdateOrAConflictingRename`, with a reset and an amend.
