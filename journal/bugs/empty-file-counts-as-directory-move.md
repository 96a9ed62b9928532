# An empty file made a deleted directory count as moved

**Found by** a model tester of [the check for moved directories](submit-ignores-directory-move.md).

**Symptom.** One user deleted a directory with empty files and added an unrelated `.gitkeep`. Another's new file in that directory was refused until a merge.

**Cause.** Equal content was evidence of a move, and all empty files are equal.

**Fix.** The client and the server ignore the empty blob. An equal name still counts.

**Test.** `TestUnrelatedEmptyFileIsNoEvidenceOfADirectoryMove`.
