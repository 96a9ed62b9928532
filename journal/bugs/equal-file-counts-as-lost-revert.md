# An unrelated file with equal content counted as a lost revert

**Found by** a second model tester of submits.

**Symptom.** A user deleted her landed `.gitkeep`, and another added an empty `__init__.py`. Her correct merge was refused.

**Cause.** `ListLostReverts` took any deleted and created file of a merge with equal content for a move.

**Fix.** One parent must have the new path and lack the old one.

**Limits.** If the other user both deletes the file and adds an equal one, even an empty one, that still counts as a move.

**Test.** `TestUnrelatedFileWithTheContentOfADeletedCopyIsNoLostRevert`.
