# `submit -m` published deletes that nobody had confirmed

**Found by** a model tester of the working copy.

**Symptom.** In a sparse clone, a link with the name of an omitted directory deleted that directory on the server. A file that had a staged edit and was then
removed by accident was deleted without a question, and the edit was dropped. `status` called both safe.

**Cause.** Staging a file removes the entries in its way, and the scan omits those with skip-worktree. The question about unstaged deletes covered only files with nothing staged.

**Fix.** The plan of a commit refuses any path that it did not plan. Before that, `status` and `submit` name the collision and its cures.
Every absent file that the index has is asked about, and the advice restores it from the index. A staged new file whose content is at another path is a rename.

**Rejected.** Reporting the displaced entries as missing files: neither `git add` nor `git restore` takes an entry outside the sparse checkout.

**Cost.** One search of the index for each changed file and its parents.

**Tests.** `TestSubmitRefusesAFileInPlaceOfAnOmittedDirectory`, `TestSubmitRefusesADirectoryInPlaceOfAHiddenFile`, `TestSubmitAsksAboutTheUnstagedDeleteOfAStagedEdit`.
