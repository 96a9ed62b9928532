# An import missed the fork of two moves

**Found by** a model tester of recovery and import.

**Symptom.** `main` and a branch had moved one asset to different paths. No fork was reported, and two users locked the two paths.

**Cause.** Both tips lacked the old path, so it was no fork, and the branch's new path was adopted as a new file.

**Fix.** If a move's destination becomes a link while its source is refused, and the source is no fork, the destination is one.

**Left.** If the source is the reported fork, the destinations stay adopted until a person resolves it.

**Tests.** `import_reports_a_move_of_an_asset_that_the_trunk_moved_elsewhere` in `imports.txtar`. The next two scripts guard the fix.

**Wrong guess.** Two moves on two branches seemed to be missed too. They were already reported, at the old path.
