# An import adopted half of a forked move

**Found by** a model tester of the operator's tools.

**Symptom.** The source stayed a delete, whose landing removed the asset. Or the destination stayed lockable beside the source.

**Cause.** A fork dropped the links of one path, and only shrank the move's ring.

**Fix.** Each path of a dropped or split move is a fork, transitively.

**Tests.** The two scripts `import_adopts_no_*` of `imports.txtar`.
