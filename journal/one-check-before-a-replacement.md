# One check before a file is replaced

**Problem.** Model testers lost saved bytes through `abort`, `restore`, `rescue` and the update. Each command decided for itself which files it could replace,
and handed the installer a set of `stat` results to compare. A command that forgot a kind of file (ignored, filtered, in a submodule) handed over that file's `stat` too.
`abort` did not use the installer at all: it listed the edits once, and then ran Git's hard reset.

**Decision.** `applyWrite` decides. After it has prepared the new files, `checkReplacedFiles` accepts a file only if its content is in `HEAD`, is the new content, or is in the
inventory that the caller has stored. It then takes the `stat` results itself, and the installer compares type, size, mtime, ctime and inode before each move.
The commands' own checks remain only where they word a better refusal, or protect the index.

`abort` plans a write to the commit that Git has recorded, and Git only runs `--quit`. An edit that stays is not touched, so its bytes, mode and flags need no restoring.
The others are stashed before the write. An autostash is a second write.

| Option | Result |
|---|---|
| Add the ctime to the existing comparison | Rejected. The metadata was from before a download, so a `chmod` by a concurrent `lock` would fail an update. The check now reads a file whose ctime alone has changed |
| Compare the ctime of hard links | The move of one link changes the others', so such an update could never succeed. Links that one write replaces together are compared by size and mtime |
| Keep Git's abort, and examine more paths first | Rejected. A save between the examination and the reset is still lost, and a failed smudge leaves a file missing |
| Stash an ignored file that is in the way | Rejected. `git stash pop` would make it tracked, and the next submit would publish it. `abort` refuses |
| Let `rescue` store what a clean filter drops | Rejected. The filter may encrypt, and a rescue pushes. Only `abort`'s local stash gets such bytes, and only if the filters do not reproduce them |

**Cost.** One more `lstat` per written file and one comparison of the index with `HEAD`. A file is read only if its metadata proves nothing. Not measured at scale.
The abort of a rebase starts six Git processes to end it, where it started one.

**What remains.** A save that keeps size and mtime is missed if it falls between the last `lstat` and the rename, or on Windows, which has no ctime.

**Test.** `TestNoWriteLosesASavedByte` runs seven writes against eleven kinds of obstacle, and with a seeded save, error or kill before each step. A kill is a copy of the clone at that step.
