# A second import hid two moves of one asset

**Found by** a model tester of the operator's fixes.

**Symptom.** An import adopted a branch's move. The branch got a code commit, and the trunk moved the asset elsewhere. The second
import reported no fork, and both destinations could be locked.

**Cause.** `landsSuccessor`, which recognizes a squash, compared contents. A delete and the source of every move have the zero content.

**Fix.** An absent path, or a head that is a move's source, proves no squash.

**Cost.** A squash of an adopted edit together with a later delete or move of that file needs `--overwrite`.

**Tests.** `second_import_reports_a_trunk_move_that_forks_an_adopted_move` in `imports.txtar`. The script after it passed before the fix too.
