# A Git remote, not a new version control system

## Problem

An exclusive lock stops two people from editing a file at one moment. It does not stop the second from starting, a
minute later, on a branch that lacks the first one's edit. We need locks that follow edits across branches, and had to
decide what kind of system carries them.

## What others do

| System | Locks across branches | Source opened |
|---|---|---|
| Git LFS | The shipped API calls itself single-branch locking, and advises servers to use a request's ref only for authentication. Verification runs in the client. The earlier proposal wanted a lock only on a descendant of the last edit, with the client's commit in the request; the API has no such field | `docs/api/locking.md` and `docs/proposals/locking.md` in git-lfs/git-lfs |
| Perforce | The `+l` file type lets one user at a time open a depot file. The page describes nothing that relates the copies of a file in different branches | [Preventing multiple checkouts](https://help.perforce.com/helix-core/server-apps/p4guide/current/Content/P4Guide/resolve.lock.exclusive.html) |
| Unity Version Control | Only a file's latest revision can be locked. A check-in on a side branch leaves the lock *retained* until the change reaches a destination branch; meanwhile others can continue from that branch | [Smart Locks](https://docs.unity.com/ugs/en-us/manual/devops/manual/smart-locks), [Use Smart Locks](https://docs.unity.com/ugs/en-us/manual/devops/manual/use-smart-locks) |
| Lore (a draft proposal) | One head revision per scope and file id. A lock needs the branch's last modifying revision to equal the head. The push handler enforces it. The head moves when the lock is released, and a delete removes it | `docs/proposals/2026-06-19-successor-locks-unmergeable-files.md` in EpicGames/lore, up to "Chain advance at push" |

Lore's design is the closest to ours, and it rests on two things that Git lacks: file ids that survive a rename, and an
index from any revision to the last one that modified a file.

## Options

Only the third was built, so this comparison has no measurements.

| Option | Gains | Costs |
|---|---|---|
| A new system | File ids, a last-modified index, a base revision in every request | New clients, editor plugins, merge tools and build integration before anyone can use it; no easy way out for a studio |
| A lock service beside an existing Git host | Least code | Refs and heads live in two stores, so a push cannot move both atomically, and enforcement depends on the host's hooks |
| A Git remote with the LFS APIs | Stock `git`, `git-lfs` and their plugins work; refs, locks and heads change in one log entry | The gaps below |

## What the choice cost

- **No file ids.** The key is the folded path, so a rename is a delete and a creation. That needs the lock of the old
  path, and a directory move writes two links per file.
- **No last-modified index, and commits get rewritten.** Squash, rebase and cherry-pick give an edit a new id, so
  comparing revisions fails. See [contains-the-head.md](contains-the-head.md).
- **A stock lock request has no commit.** The server tests the branch's tip, takes a base revision when a client sends
  one, and otherwise refuses a user who has not fetched since the edit.
- **Git has no branch metadata.** The scope of a new branch is inferred from its fork point. See
  [scope-membership.md](scope-membership.md).

We also differ from Lore on purpose. Every accepted edit moves the head at once, because other clones can fetch it at
once; a retract takes the place of its deferred advance. A delete stays in the chain, because a branch that lacks the
delete must not edit the file.

The compatibility claim is tested: all scripts in `internal/chain/scenario` run through stock `git` and `git-lfs`
against three replicas. Their first run found no difference from the pure rules. It found one limit of the client:
`git lfs lock` refuses a path that is a directory in the work tree, so a file must be locked before it is replaced by one.
