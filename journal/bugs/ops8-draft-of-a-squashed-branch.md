# An import adopted the first draft of a squashed branch

**Found by** a model tester of recovery and import.

**Symptom.** A branch saved a file twice. `main` squashed it and then reverted or moved the file. The import made the first draft the head,
and `lock --sync` installed it.

**Cause.** Only the edit whose content the trunk had counted as landed. Its predecessors still became links.

**Fix.** No edit that a landed edit was made on top of becomes a link. It does not count as landed either, so a branch that ends on it is
reported as a fork and not passed over.

**Tests.** `import_ignores_the_earlier_edits_of_a_squashed_branch` and the next two scripts of `imports.txtar`.
