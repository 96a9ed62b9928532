# Read-only files, and editors

Read-only files and the scan for hidden edits [were removed](bugs/pull-overwrites-hidden-edit.md). Commit ca1eb86 has them. [The second design](read-only-until-locked.md) replaces this one.

## Problem

`setup` turned `lfs.setlockablereadonly` off, because rebases failed with it, so nothing warned of an unlocked edit.
Unreal offers "Check out" only for a read-only file.

## Why the rebases failed

`chmod` changes the ctime, which Git compares in whole seconds. When a second ended between the checkout and the hook,
the file no longer matched the index. `core.trustctime=false` removes that, and also keeps Git from hashing a large
asset again after each lock. `TestReadOnlyAssetsStillMatchTheIndex` covers it.

## Options

| Option | Result |
|---|---|
| The hooks of git-lfs | They list the whole working copy, know only the locks that git-lfs took, and make edited and new files read-only at a commit. No hook runs for `reset --hard`, `stash` or `sparse-checkout add` |
| `post-index-change` alone, beside idle git-lfs hooks | It runs before HEAD moves, so it cannot tell a switch from staged edits. `git lfs unlock` leaves the file writable |
| Changing the mode from the credential helper | git-lfs calls it before the unlock request, and not after |
| Making the git-lfs hooks non-executable | Git for Windows runs them anyway |
| Replacing them, with `lfs.setlockablereadonly` on (built in dc7fa71, then removed) | `git lfs unlock` acts at once. But it protects edited files and fails for absent ones, and `git lfs install` exits with "Hook already exists" |
| Idle git-lfs hooks with a line after byte 1,024, which git-lfs does not compare (chosen) | `git lfs install` works. After `git lfs unlock` the mode changes at the next hook, fetch or git-lfs request. Project Borealis's plugin sets it itself |

The second to fourth were rejected from the sources of Git and git-lfs 3.7.1, without being built.

Milliseconds for one changed file of 200,000, three alternating runs on an idle 8-core machine with Git 2.39.5. The last row
is the replacing design; the chosen one also starts the idle git-lfs hooks, and was not timed.

| Hooks | `restore` | `switch` | `merge` | `reset --hard` |
|---|---|---|---|---|
| git-lfs, idle | 212 to 290 | 447 to 476 | 419 to 430 | 543 to 768 |
| git-lfs, read-only | 2,276 to 2,462 | 1,116 to 1,234 | 2,493 to 2,588 | 777 to 885, and the file stays writable |
| Index comparison | 303 to 346 | 505 to 658 | 436 to 598 | 626 to 993 |

The first update of all 200,000 files took 4.0 s.

The changed files come from comparing the index with a hard link to its previous version. Timestamps would miss an old
file that is staged later. The comparison reads both indexes, as Git has just done, and examines only changed files.
`git causal` commands turn the hooks off and update the modes once, in their own process.

## What failed

- With the setting on, `git lfs unlock` of an absent file exits with 2 after the release. Omitting the lock from the
  reply gave "invalid server response". Changing its path worked, but made the reply false, so the setting is off again.
- `git pull origin HEAD`, which one Unreal plugin runs, updates no tracking ref, so the pulled files looked unpushed.
  `FETCH_HEAD` now counts.
- A full reconciliation in a stock fetch would hand the notice of a forced release to an editor's background fetch,
  which nobody reads. The fetch only marks the lock as ended.

## Edits that Git misses without the ctime

With `core.trustctime=false`, an edit that kept the inode, size and second of modification was invisible, in text files too. `unlock` released the
file, and `git pull` overwrote the edit. The first response was a note in the guide.

| Option | Verdict |
|---|---|
| Trust the ctime, and patch the index after each `chmod` | A rebase has its own copy of the index in memory while the hook runs. Not built |
| Hash every held file | Each `status` would read whole assets, and it misses text files. Not built |
| Hash a file whose ctime is neither the index's nor a recorded one, and set its modification time if it differs (chosen) | `git causal lock` records the ctime of its `chmod`, and hashes nothing. A file that `git lfs lock` made writable is hashed once |

The cost is one more `lstat` of each checked-out file for every `git status` that a command runs. With 190,038 index entries, `git causal status` went from
742, 445, 484 and 488 ms to 650, 727, 883 and 684 ms, alternating, at a load average above 200 on 32 cores. The scan could overlap `git status`, but then
an editor's fetch could reveal an edit between the two, and the command would miss it.

## libgit2 and the sparse index

A synthetic tree of 2.5M files with 10,000 checked out, Git 2.39.5, at a load average of 50, three runs of status:

| Index | Size | `git status` | `git commit -a` |
|---|---|---|---|
| Sparse | 1.2 MB | 0.06 to 0.08 s | 0.09 s |
| Full | 301 MB | 2.0 to 2.3 s | 4.2 s |

The first guess was to use a full index for small repositories. But libgit2 1.5.0 and 1.9.7 then list every file outside
the cone as deleted, and a client's "commit all" would delete them. Setting assume-unchanged on those entries was not
built: if the bit outlived a `sparse-checkout add`, Git would not see edits. So a sparse clone keeps its sparse index,
which libgit2 refuses, and a whole clone opens. libgit2 has no LFS filter, so it listed the files that were as new as
the index as edited; `clone` now touches the index.

## Long messages

At 3,000 files `status` had up to 9,001 lines, a refused submit 404, `rescue` 3,023, and one printed command 69 KB. Naming
the common directory would lock or rescue files that the message did not mean, so a long command refers to a stored list.
