# Submit published what an interrupted checkout had left

**Found by** model testers of the working copy and of the journal's known issues.

**Symptom.** After Ctrl-C or a failed download in a switch, merge, restore or clone, `submit -m` deleted files on `main`, or
published another branch's versions.

**Cause.** Git writes the index last, so its partial work looks like the user's. The guard needed evidence of a failed download,
covered only missing files, and was lost with a commit. An unfinished clone was recognized only by its missing index, which `git
add` creates.

**Fix.** The client's own writes are now [all or nothing](cli1-failed-write.md). For stock Git, the guard needs no evidence:
an unstaged, unnamed delete, and an unstaged file with all or the start of another ref's version, need a confirmation. `merge`,
`lock --sync` and `unlock` ask the same before they advise a commit. A clone has a marker until its checkout succeeds.

**Cost.** A script that deletes with `rm` must name or stage the file. `submit -m` and `status` read the changed files'
directories at every ref. A file that an interrupted checkout of an older commit has replaced is not recognized, nor is an
unfinished clone of an earlier release after a `git add`.

**Rejected, and wrong guesses.** "The blob is already in the object database" would also cover older commits, but holds after
every `git stash pop`. The first version guarded only `submit`, while a blocked `merge` still advised committing the same files.

**Tests.** `TestFilesOfAnInterruptedStockSwitchAreNotSubmitted`, `TestDeleteIsSubmittedOnceItIsNamedOrConfirmed`,
`TestStagedFileDoesNotHideAnUnfinishedClone`.
