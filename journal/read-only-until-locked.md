# Read-only until locked, second design

**Problem.** Nothing warned an artist who saved a file without its lock. [The first design](read-only-files.md) changed modes from hooks, needed
`core.trustctime=false`, and [lost edits](bugs/pull-overwrites-hidden-edit.md).

**Design.** `filemode.Correct` ends every command. It applies one rule to the entries that differ from a hard link to the last examined index, and to the files
that it left writable. A checkout predicts the rule and sets the mode before it records the file's stat data, so it reads nothing twice.

| Change | The index | Reason |
|---|---|---|
| To writable, at a lock | Untouched | A save follows at once, and a stale entry can hide nothing. `lock` needs no index. The one printed `git reset --keep` follows a refresh |
| To read-only | Refreshed after the file is hashed again | `git reset --keep` and `git merge --abort` refuse a stale entry, and libgit2 would list an LFS file as edited |

| Rejected | Why |
|---|---|
| Find the candidates by their ctime in the index | It misses an old file that is staged later |
| Check the modes in the scan of `status` | An attribute lookup for each writable file, in every run |
| Trust equal stat data before and after the `chmod`, and skip the hash | The `chmod` overwrites the ctime, which can be the only evidence of a save between the two |
| Set the mtime with the mode, so that the entry is racy | Editors and builds would see a change, and Git would hash large files |
| Wait for the ctime's second to end before the hash | Half a second per submit on average |

**Limit.** Git compares the ctime in seconds. So it misses an in-place write of the same size that restores the mtime, in the rest of the second in which the file
became read-only. That needs root or an open handle, Git has the same gap after `git add`, and `git causal` compares nanoseconds. [A later rule](second-of-a-mode-change.md) closed it, with that wait.

## Cost

200,000 files, half of them lockable and half sidecars, on one local replica. Five alternating runs at a load of 100 to 500 on 32 cores, in seconds of user and system CPU time:

| Command | Off | On |
|---|---|---|
| `lock` | 0.04 to 0.06 | 0.04 to 0.06 |
| `status` with an edit | 1.24 to 1.47 | 1.13 to 1.46 |
| `status` after a submit | 1.15 to 1.48 | 1.29 to 1.42 |
| `submit` | 1.30 to 1.47 | 1.44 to 1.66 |
| `unlock` | 0.09 to 0.12 | 0.18 to 0.24 |
| `clone`, one run | 14.7 | 25.8 |

A submit and an unlock pay for one more write of the index, and one more hash of each released file. The first checkout is Git's, so a clone hashes its files under 4 MiB once more.

## Wrong guesses

- The property test first failed because the hooks of Git LFS, which its filter installs, made the lockable files read-only.
- It then failed because its own setup wrote a version with the size, mtime and second of ctime of the last one, which `git add` skipped.

**Tests.** Package `filemode`, with `TestNoModeChangeHidesAnEditFromGit`; `test/artist/readonly*_test.go`. Root ignores modes, so the tests
were also run under `setpriv --bounding-set -dac_override`.
