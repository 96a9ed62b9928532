# A submit left a new file in a directory that the branch had moved

**Found by** model testers of the core and of clients.

**Symptom.** One user renamed `Maps` to `maps`, and another submitted a new file from before that. The branch got both directories without a message.

**Cause.** The server rebuilds a submit path by path, and the client merges without Git's detection of directory renames.

**Fix.** The server applies [the check of a replay](replay-ignores-directory-move.md) to a submit that is no fast-forward. `git causal submit` then refuses too, and
`git causal merge` and `lock --sync` name the files. They do not move them, because other assets can refer to them by path.

**Cost.** One more diff in each such submit, and two in each merge or sync of unpushed commits. If a directory is gone and two of its files were moved, the submit needs a merge first.

**Limits.** By reading the code, there is no message if the new file is uncommitted when the branch is updated, or if the directory is moved
while a submit of 500 files or more is being staged.

**Tests.** `TestSubmitOfAFileInAMovedDirectoryIsRefused`, `TestSubmitRefusesANewFileInAMovedDirectoryUntilAMerge`,
`TestSubmitAcceptsANewFileInADirectoryThatWasDeletedOrPartlyMoved`, `TestSyncNamesANewFileInAMovedDirectory`.
