# A grant that also named held files was never withdrawn

**Found by** a model tester of the core.

**Symptom.** A lock of a directory, of which the user held half, ended as `outcome_unknown`. All its new locks stayed.

**Cause.** The grant reports the held files in its own command, and files share 4,096 report markers. The withdrawal took that write for a later report of a new lock.

**Fix.** It ignores a marker with the version of the lock's record. Ignoring every marker up to that version was rejected, because a retract can rewrite the record after a real report.

**Test.** `TestGrantThatAlsoNamesHeldFilesIsWithdrawn`.
