# A deleted and restored function caused a needless conflict

**Found by** a model tester of recent fixes, with a fuzzer. A regression of [finding a revert in a resolution](merge-drops-revert-in-a-resolution.md).

**Symptom.** One branch deleted a function and restored it, and the other changed the neighboring functions. Git merged them, but `git causal merge` reported a conflict with a second copy.

**Cause.** `removeUndoneChange` concluded that the result had the delete, because applying it again changed nothing. It had only been skipped as a conflict.

**Fix.** The undone part of the change must also merge into the result without a conflict, and leave it unchanged.

**Limit.** By reading the code, this check misses a revert of several hunks if the other side has edited next to one of them. `findSharedVersion` then needs an equal version.

**Test.** `TestMergeOfARestoredFunctionAmongRepeatedLinesHasNoConflict`.
