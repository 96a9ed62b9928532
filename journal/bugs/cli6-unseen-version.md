# A save over a version that was never on disk replaced the asset

**Found by** model testers of the working copy and of the journal's known issues.

**Symptom.** A file saved over a placeholder, or at an existing path outside the sparse checkout, was called safe and replaced the
asset on `main`.

**Cause.** The placeholder checks ran only with `lfs.skipdownloaderrors`. Their only evidence was the size in the index, which
`git add`, `git commit` and `git stash` erase. Nothing checked the cone.

**Fix.** The checks always run. The file mode hooks record each overwritten placeholder in the Git directory, from the index or
its previous snapshot. Outside the cone, two of three signs identify an omitted version. `submit` checks uncommitted changes and
unpushed commits, and needs `--overwrite-unseen`: editor plugins run `git add` by themselves, so it confirms nothing.

**Cost.** Each hook reads the index and its snapshot once more. Without the hooks, only an unstaged save over a placeholder is
found. `git push` makes no check.

**Rejected, and wrong guesses.** The absence of the LFS object is no evidence by itself: a fetch or a stash downloads it later,
and a prune removes a version that was seen.

**Tests.** `TestEditOfAnUnseenVersionNeedsOverwrite`, `TestLockReplacesAPlaceholderInAFullClone`.

**A fault of the first fix.** It reused `--overwrite`, which also lets a merge discard an edit. A model tester of the client followed advice that named one
placeholder, and lost another file's edit from `main`. Each consent now has its own flag: `TestConsentToReplaceAnUnseenVersionDiscardsNoOtherEdit`.
