# How `lock --sync` catches up

Where the carry goes has since changed: see [private-carries.md](private-carries.md).

## Problem

The server grants a lock when the branch's pushed tip and the working copy's base revision both contain the file's head.
A carry that exists only in the clone satisfies neither. The artist may also have unpushed commits that are not ready, and
uncommitted changes that exist nowhere else.

## Options

These were compared by argument, not measured.

| Option | Why not |
|---|---|
| Commit the carry on HEAD and push | Publishes every unpushed commit. |
| Stash, pull, pop | A conflict puts markers in the user's files, and a crash leaves the work in a stash. |
| Carry locally and send the head's revision as the base | Works once. Stock git-lfs and `status` compute the base again and are behind, and the submit overlaps with the edit that it carried. |
| Always carry onto the base revision, and merge that into the branch | Takes only the one file, but adds an empty merge to the trunk for every stale working copy. |
| Carry onto the pushed tip, then replay the unpushed commits on top | Chosen. It pulls the branch, so another local change can block it; then the previous option is the fallback. |

All new commits are built in the object database. The working tree changes in one `git checkout -B`, which refuses to
overwrite a change. `rescue` and `merge` use the same two steps. Tests kill each of `rescue`, `submit` and `lock --sync` after every
Git call that changes something, and run it again.

## Wrong guesses

- **A rescue branch can share commits with the working branch.** The shared commits would then be in the rescue's scope only, so
  their later push is a cross-scope merge, which needs locks on new files. The first scenario missed it, because its other commits
  came after the rescued one. The rescue branch now gets copies with one more line in each message.
- **Content that is on the chain is a carry.** An unpushed return to an earlier version is on the chain too, and the rebase dropped it
  in favor of the pushed side. A change is a carry only if it moves up the chain.
- **The side with a position wins a merge.** That replaced the user's unpushed edit on a side branch, and another scope's edit, by the
  older link. A change that the chain has not accepted is now never replaced without `--ours`.
- **`git causal merge BRANCH` cures a discarding merge.** The server knows only the discarded link's branch, which may have
  unrelated work. It now prints the command without a branch, which only repairs. Without the lock, that refusal used to print
  `git causal lock`, which was refused in turn; running every printed command in the scenarios found this.
- **Locking a directory includes its untracked files.** A lock gives a file a record, which makes a new text file unmergeable for good.
  Directories and globs expand to pushed files only.

## Failover for stock clients

Git takes one URL for a fetch. A URL with its own scheme would run a remote helper, but git-lfs derives its endpoint from the URL.
`remote.NAME.vcs` runs a helper and leaves the URL alone, and an alias supplies that helper without a second program. git-lfs has no
such hook: it picks its endpoint before it calls the credential helper. So both helpers store the working replica in
`remote.NAME.lfsurl`, and a `git lfs` command that is the first to meet an outage fails once. A local proxy would close that gap at the
cost of a daemon, and was not built.
