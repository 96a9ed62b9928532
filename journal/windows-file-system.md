# The client on a model of Windows

Windows cannot be run here, so two models on Linux stand in for it. One makes `git` fail at paths of 260 characters unless it has
`core.longpaths`. The other makes one `rename` of the client fail with `EACCES`. Nothing below was checked on Windows.

| Fault at eb6fd39c | Cause | Now |
|---|---|---|
| An edit at a long path was missed, unlocked and overwritten | Only the checkout had `core.longpaths`. `git status` prints a failed `lstat`, omits the file and exits with 0 | Every Git process of a working copy has the setting, and setup writes it for stock Git. A tracked path in the standard error of `git status` stops the command |
| One failed rename failed the command | No retry | `atomicfile.Retry`, for up to 2 s |
| `submit` exited with 1 after its push had landed | The ledger's write returned its error | Local failures after an accepted push are notices. An interrupt and a refusal keep their exit codes |
| State files were truncated in place | `renameio/maybe` is `os.WriteFile` on Windows | `atomicfile.WriteFile`: a temporary file, a sync and a rename |

In both models all commands now succeed.

## Options

- `rogpeppe/go-internal/robustio` retries a rename, but only on Windows and macOS, so no test here could run it. It also cannot check the destination
  between attempts, which a working file needs: an editor may save it meanwhile. `cenkalti/backoff` with two error values runs the same code everywhere.
- Reporting an inaccessible file as edited would let other commands go on. But each later step would have to handle a change that it cannot hash, so the command stops.
- Git's text for the error is localized. The path is not, so the check matches paths of the index. It costs one `ls-files`, only if `git status` printed something.

## The audit of stats

`worktree.MayExist` is false only for `ENOENT` and `ENOTDIR`.

| A failure meant | In | It now means |
|---|---|---|
| Unchanged | `TrackSaves`, `IsStatusChanged` | Changed |
| Deleted | `ReadWorkingFiles`; the temporary tree in `installFiles`, where the working file was then removed | An error |
| Nothing is in the way | `IsOnDisk`, the obstacles of a write, of an undo and of a resumed clone, a rename's destination | In the way, or an error |
| No such state | Unfinished operations and clones, worktrees, submodules, records of unseen versions | It exists |

The others stay: there a failure causes a download or a slower path, or the next read of the same file reports it.

## Wrong guess

The notice first advised repeating the submit. Since a landed commit is an ancestor of the branch, that only prints "Nothing to submit". It advises `git causal merge`.

| Row | Tests |
|---|---|
| N16 | `TestEveryGitProcessCanAccessLongPaths`, `TestFileThatGitCannotExamineDoesNotCountAsUnchanged`, `TestSubmitSucceedsIfOnlyLocalStateCannotBeWrittenAfterThePush`, `TestEmptyRecordOfUnseenVersionsBlocksNoSubmit`, package `atomicfile` |
