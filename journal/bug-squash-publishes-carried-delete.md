# A squash into another scope published a carried delete

**Found by** a tester of the day's fixes. A regression of [accepting a user's own delete](bug-own-delete-taken-for-a-carry.md).

**Symptom.** A branch had a carried delete and a text edit. Its squash into a release, whose text differed in another line, was not refused as work from another branch.

**Cause.** `isUnrelatedToLastCarry` recognized a squash only by an equal blob, and a file that Git merged by lines has none.

**Fix.** The carry is ignored only if each other changed file had the same version on the carry's branch, so that no squash could have changed it.

**Cost.** A user's own delete is refused again if the same push edits a file that differs between the two branches. The refusal offers `--land`.

**Test.** `TestSquashOfACarriedDeleteIsRefusedIfItsTextFileIsMergedByLines`.
