# What `submit` still did for the whole tree

## Problem

After objects, the index and LFS content had moved into the process, a submit of one named file in a clone of 200,000 files still started 20 processes and took 2.1 s on a busy machine.
A trace showed three scans of the whole tree, and `git commit`, which examines every file again and starts Git LFS for a hook that does nothing here (11 of the 20 processes).

## Changes

| Change | Effect, from the process trace |
|---|---|
| Reflogs are read from their files | 2 or 3 fewer processes after a carry or on a moved branch |
| The commit is written in process, and `git update-ref` moves the branch as a compare-and-swap | `git commit` and its 10 descendants become one process |
| The checks of the release examine only the locked files | Two scans fewer |
| The search for half of a move takes the changes of the first scan | One scan fewer if there are other changes |
| The named files are stored before the scan | A large file whose size is unchanged is read once, not twice |

The times of these changes were not measured apart: the machine's load was 90 to 230 meanwhile.

## Decisions

- **`git commit` stays if it has more to do**: a `pre-commit`, `prepare-commit-msg` or `commit-msg` hook, `commit.cleanup`, a pending squash, or `rerere`. One path for all would have had to copy Git's
  environment for hooks, its message files and its autostash, and would have differed from Git in each detail that it missed.
- **One named file still costs one scan of the tree.** Its edit can be half of a move: the old content may now be at any untracked path. Submitting that half alone forks the asset, and only a scan finds the other.
  The scan overlaps the first round trip. A watcher is only a hint, but could replace the scan for this check, since a missed move loses no byte.
- **The upload does not start before the commit.** It would hide one round trip behind the scan, but would send content that a later check refuses to commit. Not built.
- **Git's maintenance** was started by `git commit`. Every command now starts it when it may be due; otherwise nothing would pack the objects of a clone that only uses `git causal`.
