# An independent check of the rebuilt client

The client now does in Go much that it left to Git. Someone who had not written that code read it for its assumptions, and aimed about 80 scenarios at them.
Each ran against `causald dev` with one replica. Most ran with both this client and that of eb6fd39c, and the two transcripts were compared: output, exit codes,
`git status`, `git fsck`, `git write-tree`, the pushed tree, and each file's mode and hash. The first 45 ran with Git 2.39.5 and 2.56.0, the later ones with one of them.

## Finds

| Trigger | Effect | In eb6fd39c | Rule |
|---|---|---|---|
| A clean filter drops content, and only that content was edited | `merge` overwrote the edit, though `git status` showed the file as modified | No | With a filter other than LFS, a size that differs from the recorded one is a change, as in Git |
| A file or link stands in place of a submodule | `merge` and `abort` deleted it | Yes | The scan reports it. It is submitted only if it is named or locked |
| An update puts a file where a nested repository is | The update was refused, but had removed the empty `.git/refs`, so Git no longer saw a repository | Yes | A directory is removed whole or not at all |
| A `post-commit` hook amends the commit | `submit` reported success, and had pushed the commit from before the hook. The hook also lacked Git's environment | No | With that hook, `git commit` makes the commit |
| A smudge filter has a relative path | It failed in the temporary tree, and the file got the unfiltered blob with exit code 0. The manual named the limit | Yes | A filter's command first changes to the real working tree |
| An untracked `.gitattributes` | An update ignored it, and Git does not | Yes | An attributes file that the index lacks is read from disk |
| An LFS object in the clone is truncated or corrupt | Every `submit` failed, and advised a repetition | It failed with other advice | A file of another size is no object. After a refused upload, a corrupt object is restored from its working file, or named |
| `core.sharedRepository` | New directories of the LFS store were not writable by the group | No | They copy the mode of Git's object directory |
| A merge is blocked by a `skip-worktree` file or by a directory | The printed commands failed | Yes | One function builds the staging commands. A directory has its own refusal |

The first fix for the submodule went into the planning of an update, and `abort` still lost the file. Both read the scan, so the rule moved there.
What remains is in `docs/known-issues.md`: staged files of a filter that drops content, and clones that several accounts share.

## What held

- Index version 4, split and sparse indexes, the untracked cache, an fsmonitor hook that reports nothing, intent-to-add, both flags, and conflicts.
- `autocrlf`, `safecrlf`, `ident`, an encoding, macros, a byte order mark, and attributes that change in the same commit.
- Ignore files, symbolic links, modes, `core.fileMode`, `core.symlinks`, odd and NFD names, signing, `pre-commit`, and a worktree on another file system.
- `lfs.storage`, `lfs.fetchexclude`, alternates, a shallow clone, reftable, and 12 lock and submit cycles during a loop of `git gc`.
- Same-size saves within a second, and one with its old mtime.
- 14 rounds of SIGKILL at a random time in `submit` and `merge` of 300 files. A repetition always finished. Once, Git's three lock files had to be deleted first.
- A disk with 0 to 1,500 KiB free, in nine steps: the edit stayed, and a repetition finished.

| One run, at a load of 80 to 140 on 32 cores | Wall time | Peak memory of one process |
|---|---|---|
| `status`, `submit`, `merge` of 20,000 edited files, half of them LFS | 3.1, 15.9, 11.5 s | 108, 139, 102 MiB |
| `submit`, `lock --sync` of 2 GiB | 7.9, 11.1 s | 34, 25 MiB |

Three differences from eb6fd39c were left. The client ignores `attr.tree`. It keeps a trailing dot in an author's name, as newer Git does.
It does not count a file as changed that only Git's conversion would change.

Not checked: Windows, macOS, a file system that ignores case, and a user other than root.
