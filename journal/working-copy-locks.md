# Locks that belong to a working copy

## Problem

A lock knew only its user. On a second machine or in a second worktree, `status` said "safe to edit", and a submit from there
stranded the first edit.

## Identity

| Option | Fails when |
|---|---|
| A hash of host and path | A laptop's host name follows its network; the directory is renamed |
| A random id in the Git directory | The directory is copied |
| A random id, with the host, path and inode at which it was last used | Chosen. One change keeps the id and two replace it |

That rule failed in a container, which changes host and path together; [credentials.md](credentials.md#the-identity) has its successor.

A disk image that is cloned with its working copy changes only the host name, and keeps the id. Treating a new host name as a new
working copy would instead take the locks from laptops daily.

Stock git-lfs cannot set a header, so the credential helper appends the identity to the password, as it does the base revision. The
current branch travels the same way, since git-lfs names the upstream.

A moved lock gets a new id. With the old id, a release that the first working copy had queued offline would end the second's lock.
For the same reason `git lfs lock` renews the id while the clone has a queued release.

## What keeps a lock

Any stashed or unpushed change of the file would be the simple rule, but a forgotten stash entry would then block every later unlock.
An entry counts while the branch still has the version that it started from, or if it is from another branch and newer than the lock.

## `-o unlock` and carried files

A carried file is not in a push's read set, so the push missed a lock granted after its view. Adding every carried file would let
other users' locks starve a large merge, and a marker per user would add a write to every grant. The replica instead looks again after
the commit, in local state, and sends a second command only if it finds such a lock. The first test passed without the fix,
because it delayed only the leader's link to the follower; it takes the second command once both links are delayed.

## `.lfsconfig`

Only `lfs.url` outranks `lfs.url`, and it applies to all remotes, so setting it always would misdirect a push to a mirror. `setup` sets it
only if some branch's `.lfsconfig` gives a URL. Finding those files took 0.12 s at 12,000 branches.

## A fetch that was never merged

For a clone without `setup`, counting only fetches as contact, and not pushes, would refuse more stale working copies. It was built and
removed: the test's push with the Git LFS hook still counted, apparently because that hook lists the remote's refs as a fetch does. Counting only
fetches that transfer objects would break the promise that one `git pull` cures the refusal.

We looked again for a default that closes this, and traced the requests of git 2.39.5 and git-lfs 3.3.0 after another user's edit:

| The clone runs | Git requests | LFS requests | Working copy |
|---|---|---|---|
| `git fetch` | `info/refs`, two `git-upload-pack` | None | Stale |
| `git pull`, edit of a lockable file outside LFS | The same | None | Current |
| `git pull`, edit of an LFS file | The same | Batch, download | Current |
| `git pull` with `GIT_LFS_SKIP_SMUDGE` | The same | None | Current pointer |
| `git fetch`, then `git lfs fetch origin origin/main` | The same | Batch, download | Stale |

A later `git merge` of a non-LFS or cached file sends nothing at all, and the lock request has only a path and a ref name. The options, none of them built:

| Option | Why not |
|---|---|
| Require that the user has downloaded the head's LFS object | It sees nothing of files outside LFS, and the last row passes. It refuses for good a clone that has the object cached or the file outside its sparse checkout, since no pull downloads it. It needs a replicated record per user and object |
| `requires_base` by default | Stock clients could not lock at all |
| Refuse the first request after each edit, and grant its repetition | It refuses every current clone once, and a plugin's retry or a user's habit defeats it |
| Grant, with a warning | git-lfs takes any `message` for a failure, so the user would hold a lock that was reported as refused |
| Have `.lfsconfig` turn the protection on | git-lfs accepts only URLs and a few harmless keys from that file: no helper, no header |

The specified behaviour also grants a stock request after a fetch. So the limit stays. No edit is lost silently: the push of the stale edit is refused.
