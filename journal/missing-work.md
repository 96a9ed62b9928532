# A clone that believes the server has its commits

## Problem

Git records "the server has this" in a remote-tracking ref. After a restore, or after a provisional push whose replica lost its disk, that
record is false. `git causal submit` then said "Nothing to submit", and `git pull --rebase` dropped the commits: its fork point is the newest
entry of that ref's reflog, so Git takes them for commits that the upstream removed on purpose. A partial clone also had other users' lost
commits without their blobs, which no replica could supply any more.

## Noticing it without a round trip

| Option | Why not, or why |
|---|---|
| Compare the tips with the server in every command | A trip on each lock and submit, or 12,000 ids in each request |
| Keep a ref for every push | A restore also concerns what the clone only fetched, and the refs would never end |
| The client sends its epoch and the server refuses a stale one | Every command would have to survive a refusal at each of its requests |
| An epoch header on replies that the command gets anyway, and a kept ref only for a provisional push (chosen) | An ordinary command pays one `git for-each-ref` |

The check runs after the command, which may already have fetched. So it reads the reflogs of the remote-tracking refs as well as their tips.
That also recovers work in a clone without `git causal setup`, where a pull has already dropped it.

It then rewinds those refs and empties their reflogs. Every other part of Git and of `git causal` now sees unpushed commits, and needs no
new case: the LFS upload, the release of locks and `rescue` all work from "not on a remote-tracking ref".

`git pull` computes its fork point before it fetches, so the remote helper runs too late for that pull. It fails that one pull, which it
recognizes by `GIT_REFLOG_ACTION`. A plain fetch, such as an editor's, is never failed.

## Sending it again

| Option | Why not, or why |
|---|---|
| Push the lost tip as it is | It needs the locks, blobs and LFS objects of every other user's lost commit. A partial clone has only the versions that it checked out |
| Run `submit` on the rewound branch | It has the same problem, and publishes commits that were never pushed |
| Copy the user's own commits onto the server's tip (chosen) | Users resend in any order, unless one edited the other's lost version. That is refused with the other's name, and `--all` sends both |

If nothing has to be left out, the original commits are submitted. The server records which commits it rebuilds, so a provisional push that
was resent adds nothing when its replica returns after all.

Copies are recognized by author, author time and subject. To drop a local commit as a copy, its changes must be equal too, so that an
amended commit stays.

## What counts as saved

I first counted a commit as saved if the server had accepted it on any branch. Then one user's resend of a feature branch, which starts from
another user's lost commit on `main`, made that commit count, and its author was never told to land it again. A trunk must now contain the commit.

Other branches take forced updates, so their history proves nothing. If a restore undoes only such a branch's fast-forward to
commits of another branch, those commits are safe, and nobody was told. That gap, and the guesses above about copies and
authors, led to the record of pushes in [bugs/ops4-resend-omits-work.md](bugs/ops4-resend-omits-work.md).
