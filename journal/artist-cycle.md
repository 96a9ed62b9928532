# The trips and processes of the artist's cycle

## Problem

The server grants a lock in one round trip, yet `lock --sync` took a second and `submit` more. The counts below are from `GIT_TRACE`, in a sparse
clone of the studio repository (2.5M files, 12,000 branches) in the office 81 ms from the leader, on an idle 8-core machine with Git 2.39.5. They are
single runs. A `git` process costs 4 to 5 ms there, and one of `git-lfs` 40 to 60 ms.

| Command | Before | Where it went |
|---|---|---|
| `lock`, refused as behind | 496 ms, with the clone's first view | Three trips in sequence: the lock, the branch, the plan of the carry |
| `lock --sync` | 1,055 ms | Five trips; `git fetch` 270 ms; the checkout's own fetch of one blob 180 ms |
| `submit` | 1,425 and 1,643 ms | Eight trips; two walks against all remote branches, 130 ms each; `git lfs push` and `git push` with four processes each |
| `git push` | 3,950 ms, measured with few remote branches | The hook of git-lfs read every tree for 3.4 s |
| `clone` | 16 to 60 s | `git index-pack` of a million objects, even for `main` alone |

## Changes

| Change | Gain by itself, from the traces |
|---|---|
| Send the reads that follow a refusal beside the lock request, and those of a submit beside its commit | Two trips each. A granted lock costs the server two unused reads |
| Fetch a known commit with one request piped to `git index-pack` | 270 ms to 23 ms: no listing of refs, so no trip |
| Fetch a checkout's blobs in the same way, beside `git status` | 180 ms to 20 ms |
| Post the push without an advertisement | One trip, and 170 ms to 5 ms before the pack starts |
| Upload up to 4 MiB in process | 190 ms to 95 ms, of which 81 is the trip |
| The push reports the version of its releases | One trip. Merely omitting the release would have moved that trip to the next lock of the file |
| Push a fast-forward to the branch, not to `refs/for/` | A forwarded submit took 240 ms: to the leader and back, the leader's confirmation of the LFS object, and the commit |
| Follow only the branches in use | The two walks went from 130 ms to 5 ms each; `git pull` from 980 ms to 400 ms |
| A `pre-push` hook that lists the new commits' files | `git push` from 3,950 ms to 650 ms. It needs `--replace-push-hook`: `git lfs install`, which editor plugins run, fails on any other hook than its own |
| Send the cached clone pack with its index | A clone takes 3.3 s. The first at each replica still waits 41 s for the pack |

## Following fewer branches

| Option | Verdict |
|---|---|
| One refspec for each branch | `git fetch` fails once a listed branch is deleted. `git push -u` and `git fetch origin NAME` make no remote-tracking ref, so pushed commits would count as unpushed. Not built |
| Remote-tracking refs to absent commits | `git switch NAME` would work, but every walk of `--all` would fetch 12,000 branches. Not built |
| Keep the refspec for all branches, and filter the listing in the remote helper | Built. A second refspec that matches nothing tells a plain fetch from `git ls-remote --heads`, which asks for the same prefix |

Git has no hook for a name that does not resolve, so `git switch NAME` needs one `git fetch origin NAME` first. A commit that was fetched by id
from a branch that the clone does not follow counts as unpushed, as one newer than the last fetch always did.

## Wrong guesses

A single-branch clone was expected to be quick. It has 1.0M of the 1.7M objects, and indexing them took 18 s and more. A shallow clone would be
small, but merges, carries and restores need old merge bases. The index that the server already has removes the cost and keeps the history. The
client checks the SHA-1 of both files, and no longer that of each object.

## What remains

A sync that carries has three trips in sequence and a checkout between them: the refusal, the push of the carry, and the lock. Each start of the
git-lfs filter costs 40 to 60 ms, and a submit in the same second as its edit starts it up to four times. `git status` runs twice in a sync and in
a submit, which dominates in a large working copy.

## Commits merged by id from an unfollowed branch

Such commits had no remote-tracking ref, so they counted as unpushed, and `lock --sync` rebased another user's pushed commit.
A command now starts by looking for unpushed commits of another committer. If a majority has one, it finds a branch that
contains it and follows that branch, which leaves the state of a clone of all branches. Treating every commit that the server
stores as pushed was rejected: it includes private carries and deleted branches. The search downloads all branches unless the
commit is a tip; its time at 12,000 branches was not measured. The user's own commits from another clone are not searched for,
since that would add a round trip to every submit.

## The stock push that became slower

Following fewer branches made a stock `git push` slower than at 33e25ab. The hook of git-lfs runs `git ls-remote`, and the remote helper took any
listing for a fetch. It then searched the clone for each of the 12,000 tips, to prefetch their blobs. In a clone of all branches they are recorded as
done; absent ones are searched for every time. A fetch in a partial clone names its filter or receives a pack, so the helper now tells the two apart.

Seconds at studio scale, alternating, with one replica on loopback, Git 2.39.5, and a load average above 200 on 32 cores:

| | Client of 33e25ab | Before | After |
|---|---|---|---|
| `git ls-remote --heads --tags`, new clone | | 0.75, 0.76, 0.77, 0.73 | 0.23, 0.22, 0.21, 0.25 |
| `git push`, new clone | 2.35, 2.29, 2.23, in turn with the next row | 2.67, 2.72, 2.49, 2.47 | 1.90, 2.01, 2.02, 2.27 |
| `git push`, clone with 30 packs | | 3.12, 3.56, 3.28 | 2.16, 2.21, 2.45 |

The hook's `git rev-list --objects` takes 1.5 s of the rest, for 40,053 trees of 135 MB. A `core.deltaBaseCacheLimit` of 512 MiB did not help in one run.
