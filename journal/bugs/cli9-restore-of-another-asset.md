# A restore wrote another asset's bytes, and the documented recovery replaced a later edit

**Found by** a model tester of large changes, and a model reader of the journal.

**Symptom.** After one commit renamed `Hero` and `Villain` and rewrote both `Mesh.umap`, a restore of the villain replaced the hero.
Separately, the documented `git restore --source` of voided work replaced another user's later edit without a message.

**Cause.** The server stores such renames as one move with several ends, and the trace took the first. A question about the
destination had been added since, and made the original script pass. The source was still a guess: with the new path as the argument,
the trace read the hero's version, and `--to` would have given it to the villain.

**Fix.** `restore` asks which old path is meant. A list of ends that the server may have truncated counts as ambiguous, and so does a guessed
destination that has the version's bytes. The document now gives `git causal restore`, which therefore also
finds an abbreviated id that only the server has.

**Cost.** One more question, also for equal files.

**Tests.** `TestRestoreAfterARenameOfSiblingDirectoriesAsksForBothPaths`, `TestDocumentedRecoveryOfVoidedWorkAsksBeforeItReplacesALaterEdit`.
