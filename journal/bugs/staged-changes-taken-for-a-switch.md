# A plain `git mv` was taken for an interrupted switch, and its confirmation published only the deletes

**Found by** a model tester of the client's latest fixes.

**Symptom.** `git mv` of a directory that the branch had added was refused by `submit -m`, and so were `git rm --cached`, `git checkout REV -- FILES`,
`reset --soft` and `stash pop --index`. The advised confirmation removed the old directory from the server without adding the new one.

**Cause.** [The check](switch-interrupted-after-index-write.md) accepted as evidence that the staged changes cover the difference to some ref.
The confirmation named only the questioned paths, and dropped the message and the options.

**Fix.** The only evidence is now a valid cached root tree of another commit. The comparison of content is deleted. The confirmation repeats the
user's submit, with the questioned paths that it selected.

A random model run then showed that a finished checkout fills the cache too, around the staged changes that it preserves. The client's own
checkouts now invalidate it in that case (`TestStagedChangeThatAnUpdateHasPreservedNeedsNoConfirmation`).

**Rejected.** Cached subtrees would survive more staging, but `stash pop --index` and an aborted commit fill them too, and they need the comparison.

**Tests.** `TestStagingThatUndoesTheBranchsFilesNeedsNoConfirmation`, `TestDeliberatelyStagedVersionsOfAnotherCommitNeedNoConfirmation`,
`TestConfirmationOfAnInterruptedSwitchKeepsTheSelectionAndOptions`.
