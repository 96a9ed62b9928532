# CLI2: the advised abort destroyed an uncommitted edit

**Found by** a model tester of working copies.

**Symptom.** `git pull --rebase` stopped at a text conflict. The artist saved a locked map, ran `submit`, and then the advised
`git rebase --abort`. The map's bytes were in no file of the clone. `git merge --abort` did the same to staged files.

**Cause.** The advice looked only at unmerged paths. A rebase's abort is `reset --hard`, and the others reset whatever is staged.

**Rejected.** Naming more files in the `rescue` that precedes the abort: it needs the server, moves a valid edit off its branch, and
misses a save between the advice and its use. Only a command that looks when it runs covers that.

**Fix.** All advice names the new `git causal abort`. A file is the user's edit if it differs from the operation's result, which the command
computes again, or reads from the record of `git causal merge`. The command stashes the edits without touching them, aborts, and writes back
each one whose base is on disk again, with its staged version. An edit of the incoming version stays in a stash, because on
the older version it would look like an edit of that one.

**Wrong in the first version,** as a model tester of the client showed:

- It took Git's `AUTO_MERGE` for the operation's result. `git stash pop` overwrites that ref, so popped edits were discarded.
- It looked only at uncommitted files. `git add --update` and `--continue` put an edit into a commit that the abort drops.
- It decided per path, and so kept one half of a move.
- It compared with the disk after Git had applied an autostash, and left the older save there.

**Wrong in the second version.** Git does not record which commits a cherry-pick or revert has applied, nor a merge's options, so the command guessed, in both directions.
What it cannot attribute now goes to the stash. It also gave an asset a base with conflict markers, and a second save the base of the first.

**Limit.** An edit of a text file that a rebase also changes, once committed by `--continue`, stays only in the reflog.

**Cost.** One more command. A file added with `--intent-to-add` comes back staged as empty, with its content on disk.

**Tests.** `TestAdvisedAbortKeepsUncommittedEdits` and the others in `test/artist/abort_test.go`.
