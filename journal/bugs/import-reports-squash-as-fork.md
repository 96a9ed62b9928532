# An import reports a squash of sequential edits as a fork

**Found by** a tester of the operator's fixes, in about 1 of 120 random histories without a concurrent edit. There are three causes. The first is fixed.

## A squash that is checked before its source

**Symptom.** The trunk moves an asset, B edits it, and A, which lacks the move, squashes B. The import reported a fork.

**Cause.** A's tip was compared with the chain before B's edit was a link.

**Fix.** `isForkedDeparture` compares it again after all branches, unless the path is absent.

**Test.** `import_accepts_a_squash_that_is_checked_before_the_edit_that_it_carries` in `imports.txtar`.

## Open: a branch whose successor the trunk has squashed

**Symptom.** A edits a file, B continues A, and the trunk squashes B. The import reports a fork of A and the trunk. The trunk can lock and edit the file.

**Cause.** `settleForks` excuses landed edits, but not those in `squashedEdits`.

**Failed attempt.** Excusing both removes the report, but also the one that `import_reports_a_branch_that_ends_on_an_earlier_edit_of_a_squashed_one` requires, where the trunk has reverted the squash.

**Test.** `known_issue_import_reports_a_branch_whose_successor_the_trunk_has_squashed`.

## A squash of two consecutive moves

**Symptom.** The trunk moves `f` to `g`, B moves `g` to `h`, and A, which still has `f`, squashes B. The import reports `h` as forked and adopts B's delete of `g`, so the trunk cannot lock `g`.

**Cause**, by reading. A is checked first, and its move from `f` to `h` looks like a rival of the trunk's. B's move then only carries `h`, and its delete becomes a link without a move.

**Fix (K65).** A fork of a move's source already forked its destination, and now a fork of the destination also forks the source. So the delete is never adopted alone, and the trunk can lock `g`.
The fork is still reported, since nothing recorded tells this history from two rival moves.

**Test.** `import_adopts_no_half_of_a_move_that_a_squash_has_from_another_source`, which also runs the cure.
