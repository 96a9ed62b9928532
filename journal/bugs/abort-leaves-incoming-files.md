# An abort left the other branch's files staged

**Found by** a model developer, who tried the operations that had no test.

**Symptom.** After `git am` or an octopus merge, incoming files stayed as the user's edits, for the next submit to publish.
In a conflicted squash, `git causal abort` said that nothing was unfinished.

**Cause.** The operation's result is computed from one incoming commit. A squash has no `MERGE_HEAD`.

**Fix.** Where that result is unknown, staged changes go to the stash. `SQUASH_MSG` marks a squash, which `git reset --merge` cancels.

**Test.** `TestAbortLeavesNoIncomingFile`.
