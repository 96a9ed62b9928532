# The upgrade never finished in a repository with a lost tip

**Found by** a model tester of the operator's tools.

**Symptom.** Every lock and push in the repository waited 15 s and was refused, for good.

**Cause.** The migration read the commit of each unlanded link, and repeated after any error.

**Fix.** It halves a batch that needs an object which no replica has, and skips the file or the step that is left. An edit of such a file's sidecar stays unlinked, so its merge needs a choice. A sidecar's lock on a lost branch is checked against the trunk, or else released and audited.

**Cost.** If a clone brings the commit back after the migration, a move in it from release 0.2.0 or earlier is not enforced.

**Tests.** `TestMigrationFinishesInARepositoryWithALostTip`, on backups of two releases.
