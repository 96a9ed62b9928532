# An import reported a copy of a moved asset as a fork

**Found by** a tester of the operator's fixes, with random histories. A regression of fc0731c.

**Symptom.** A branch copies an asset, renames the original, and edits the copy. Another branch has squashed the copy and the rename.
The import reported the copy as forked, and did not adopt its edit.

**Cause.** `noteCarriedMoves` ignores destinations that have moves, so it paired the squash's delete with the copy and found a second move.

**Fix.** It skips a source whose head is a move if the commit also creates that move's destination.

**Test.** `import_adopts_a_copy_that_a_squash_has_beside_the_move_of_its_original` in `imports.txtar`.
