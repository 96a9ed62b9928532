# A restore or a carry wrote another branch's spelling

**Found by** a model tester of large repositories.

**Symptom.** After `maps` became `Maps`, on a case-sensitive file system, `restore` wrote a second copy, and `lock --sync` separated a file
from its sidecar.

**Cause.** A change of spelling is no link, so both commands took the path from the source revision.

**Fix.** Both use the spelling that the destination commit has for the file or its nearest directory. `git causal merge` keeps only the new
spelling of a file that one side has respelled and both have edited.

**Cost.** A carry no longer brings a change of letter case; the merge of its branch does.

**Failed attempt.** Fixing only the carry passed both original scripts. But the later merge of the source branch then had both spellings,
and its submit was refused.

**Tests.** `TestRestoreWritesTheCurrentSpelling`, `TestCarryKeepsTheSpellingOfItsBranch`, `TestCarryDoesNotUndoARespelling`.
