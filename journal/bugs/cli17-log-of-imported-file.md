# `log` knew no edits of an imported file

**Found by** a model tester of the journal's known faults. `git causal log` listed nothing, and an adopted edit was `admin`'s, so its author could not retract it.

**Cause.** `log` read only the chain, and an import credited its pusher.

**Fix.** `log` also lists the edits that only Git's history has. An import gives each adopted edit the author of its commit.

**Test.** `TestLogCreditsImportedEditsToTheirAuthors`.
