# An update reported success after a failed write

**Found by** a model tester of the working copy.

**Symptom.** `lock --sync` printed "Locked" with the old or a truncated file on disk. The next submit replaced another user's edit
with it.

**Cause.** `git checkout -B` moves HEAD and exits 0 when it cannot unlink or write a file. The client trusted that status.

**Fix.** Every write to a finished clone goes through `workcopy.applyWrite`. Git checks out into an empty temporary tree with a
copy of the index, so downloads and a full disk fail before any working file changes. The client checks the presence of each file
and the size of each LFS object, takes Git's locks of the branch and the index, and renames the files into place, with a rollback.
A record of the target tree covers a kill during the renames. A merge with text conflicts is built in the same way, without `git
merge`. A clone's first checkout stays in place, and uses `read-tree`, which reports a failed write.

**Cost.** Old and new versions need disk space at once. An update starts more processes, and each written file is hashed once
more, because a rename changes its ctime. A smudge filter with a relative path no longer works in these commands. Not run on
Windows.

**Rejected, and wrong guesses.** Two designs were dropped on paper. `read-tree -m -u` in place, as proposed, reports failures, but
overwrites ignored files and saves made while it writes earlier files, and its undo needs disk space and perhaps the network.
Moving all old files away before Git writes would leave them missing for minutes, in view of editors that watch the directory.
The first version left the index with the ctimes from before the renames, so `git merge --abort` failed whenever a second had passed.
It also wrote single files with `git checkout TREE -- PATHS`, which Git 2.56 refused for a path inside a sparse directory.

**Tests.** `TestFaultInAWriteLosesAndPublishesNothing`, `TestFilesOfAKilledWriteAreNotSubmitted`,
`TestSyncChangesFileTypesAndRunsTheCheckoutHook`, `TestSyncKeepsAnIgnoredFileInADirectoryThatBecomesAFile`.

**A fault of the first fix,** found by a model tester of the client. Git notices a racily clean edit when it writes the index, by reading the file, which the temporary tree lacks.
With `GIT_OPTIONAL_LOCKS=0`, a sync hid such an edit for good. The index copy is now refreshed against the real tree first, which costs one more scan: `TestSyncDoesNotHideARacilyCleanEdit`.
