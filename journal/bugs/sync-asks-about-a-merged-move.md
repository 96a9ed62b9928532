# A sync asked about a move or delete that the working copy had

**Found by** the model test, seed 6100008 (`harmless-refused`).

**Symptom.** A user merged a branch that had already landed, without fetching the trunk. `lock --sync` of a path that this branch had moved asked for `--take`.

**Cause.** The lock was requested from the old shared base, and `refuseUnconfirmed` assumed that the pull would bring each link which that base lacks.

**Fix.** It does not ask about such a link if HEAD contains its revision, and has that version of the file.
The first attempt tested only the revision, which also holds below a retracted move. `TestDestinationOfARetractedMoveIsNotCalledDeleted` caught that.

**Test.** `TestSyncDoesNotAskAboutALandedDeleteThatTheUserHasMerged`.
