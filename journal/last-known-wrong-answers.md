# The last known wrong answers before the speed work

| Problem | Rule now | Test |
|---|---|---|
| A cut-off replica refused a push whose branch had moved as `no_quorum`, so clients failed over instead of pulling | `ref_moved` if the branch has passed the push's old tip. If the replica's tip lacks that old tip, the replica may be the one that is behind, and `no_quorum` stays | `TestCutOffReplicaCallsABranchMovedOnlyIfItHasPassedTheOldTip` |
| The cure of `not_lfs_pointer` committed an uncommitted edit of the file | It stashes the working file around the conversion | `TestCureForContentThatGitLFSWouldNotWriteCommitsNoUncommittedEdit` |
| A merge that brings a sidecar edit without a link was said to discard an edit | The refusal states only what the server knows: the merge does not keep the latest version | `TestStockMergeOfASidecarEditWithoutALinkIsRefusedWithACure` |
| `restore` copied a redirector unasked (model seed 9800074), because its check skipped all that is no asset | It asks if a connected path has the same redirector | `restore-of-a-redirector-from-a-reverted-move.steps` |

Options for the cure that were not built: `git diff --quiet` as a guard cannot work, since such a file always shows as modified. `git lfs migrate import --no-rewrite`
needs a clean working tree, and offers to discard changes.

Two remain, with no fix left to try:

- `resend` repeats a commit that another user's lost forced push had only removed. Neither the clone nor the server has any record of that removal. It is now in the troubleshooting page.
- `git pull` exits with 0 after a failed download in a partial clone. [The options](independent-check-of-submits-scopes-and-resend.md#options-for-the-placeholders) all leave half a checkout instead. [A later one](pulls-restores-and-filters.md) does not.

## A sidecar from `git stash pop`

A stash has another asset's sidecar at a path, and the asset at that path then moves. `git stash pop` follows the rename, and `submit` publishes the moved asset with the other GUID.
It stays in the troubleshooting page, because nothing tells it from a deliberate edit. This is from a run with Git 2.39, and from reading `checkPlannedTree`.

| Evidence | Why it does not decide |
|---|---|
| The plan check for a GUID at two paths | The stash also deletes the GUID's owner, so the result has it once |
| The plan check for an asset apart from its sidecar | It refuses a pair that no input has. A submit makes no plan from commits: its input is the working tree, which has that pair |
| A record of Git | The pop drops the stash and its reflog, and adds no entry to another. It leaves `AUTO_MERGE`, a tree that names neither a stash nor a base, and that any merge writes |
| The stored move | It connects the two paths of the asset, and does not say where an uncommitted sidecar came from |
| A changed GUID beside an unchanged asset | That is also how a user gives a replacement the references of a deleted asset, or repairs a duplicate GUID. A question there would be a new heuristic. `restore` can ask, because it writes the sidecar itself from a known revision |
