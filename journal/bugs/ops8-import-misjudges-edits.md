# An import adopted reverted edits, missed rollbacks, and passed its own user's lock

**Found by** a model tester of imports and upgrades.

**How it showed.** An edit that `main` had squashed and then reverted or moved became the head, and `lock --sync` brought it back. A rollback
beside another edit was no fork. A repeated import replaced a file that the importing admin held.

**Cause.** "Has landed" meant that the trunk ever had the same bytes, even before the edit, and was asked only of edits that did not fit
the chain. The import's edits counted as the admin's own.

**Fix.** An edit has landed if a trunk commit that it does not descend from sets the same content. That is decided for all commits before a
scope's branches are evaluated, and a landed edit never becomes a link. The import acts under a name that no user has.

**Cost.** The branches' commits are diffed twice, and the trunk's history since the oldest fork is read up to twice.

**Tests.** The last five scripts of `imports.txtar`, and `TestRepeatedImportPassesOverALockOnlyOnRequest`.

**What does not work.** Dropping landed links afterwards: by then a real edit on another branch has lost the head to them, and is reported
as a fork. Counting only trunk commits that the branch's tip lacks: a branch that has merged its own squash back becomes a fork.
