# A rescue in a rebase lost an edit that Git had merged into another path

**Found by** the model test, seed 5100093 (`edit-destroyed`). Two users moved an asset to one path, and the second left a redirector. After `git pull --rebase`, `rescue`
and `git rebase --continue`, only the reflog had the redirector. An ordinary edit was lost alike if its commit also created the path to which another user had moved the file.

**Cause.** If one side renames a file onto a path that the other adds, Git merges the renamed file first, and stores the result as one stage of an add/add conflict.
The user's edit was thus in stage 2, which the rescue took for the upstream version. In the opposite case, stage 3 had the upstream edit instead of the user's version.

**Fix.** For an add/add conflict of a rebase or cherry-pick, `ListCollidingVersions` takes the versions from the picked commit: the one at that path, and that of the file which HEAD has renamed to it.

**Tests.** `TestRescueInARebaseSavesAnEditThatGitMovedOntoAConflict`, `TestRescueInARebaseSavesAMovedVersionThatGitMergedWithAnEdit`, and the model's script `rescue-in-a-rebase-of-a-move-with-redirector`.

**Second fix.** A model tester found that the first one held only without setup. The merge driver leaves one stage on disk without markers, which passed for the user's
resolution and was saved in place of the picked version. It is now recognized. If the user has already staged a side, the rescue has only that side,
and their other version stays in the reflog (`TestKnownIssueRescueAfterStagingASideSavesOneOfTwoCollidingVersions`).
