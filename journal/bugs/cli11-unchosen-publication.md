# Work that nobody chose was published

**Found by** model testers of the working copy and of the journal's known issues.

**Symptom.** `main` got the private content of an untracked file, the edit of an interrupted rescue, or another user's unfinished
carried edit.

**Cause.** `git commit PATHS` reads the working tree, not the index. Rescue committed on the working branch before its upload. A
carry is a local commit, which a stock push sends, and an amend or a reset disguises.

**Fix.** Submit commits selected entries through a temporary index. Rescue builds its commit off the branch, dated by the files,
so that a repetition reuses the rescue branch. Submit recognizes the last carry's versions in the user's own commits, and the
remote helper refuses a push of HEAD to a trunk with a carry that a submit would withhold.

**Cost.** Such a `git push` now fails, and prints both submits. A clone without `setup`, and a push of another commit than HEAD,
are not checked; that needs a rule on the server.

**Rejected, and wrong guesses.** The push check was first planned for the pre-push hook, which only `setup --replace-push-hook`
installs.

**Tests.** `TestSubmitOfPathsPublishesAStagedDeleteAndNotTheUntrackedFile`, `TestInterruptedRescueLeavesNoCommitToSubmit`,
`TestUneditedCarryReachesTheTrunkOnlyWithLand`.
