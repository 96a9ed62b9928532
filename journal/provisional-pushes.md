# What the journal of provisional pushes holds

## Problem

An entry first named only commit and LFS ids; the objects were in the replica's ordinary stores. A review found three faults, and
reproduced each on a cluster before the fix.

| Situation | What happened |
|---|---|
| `provisional` is moved to an empty disk, as the manual said | The push was lost. Its entry blocked all later ones, and every fetch from that replica failed. |
| Garbage collection starts while a push above 256 KiB is replayed | Deadlock. The replay held the journal's mutex and waited for the prune, which waited for that mutex to list its roots. |
| A submit above 256 KiB is rebuilt a second time | Its quarantine had been committed, and a second commit did nothing. After a conflict the submit failed with 503; by the same path, a provisional one would be acknowledged without its commit. |

## Options

| Option | Why not, or why |
|---|---|
| Tell operators to move `git` and `lfs` too | One corrupt pack still loses the push, and a prune without a grace period needs a lock that orders it against the journal. |
| Each entry holds its own thin pack and LFS objects (chosen) | The stores become a cache that the replay refills, so a collection needs no lock on the journal. |

It costs a second copy of the push until the replay, and one `git pack-objects` process. A pack leaves out what earlier entries
have, so a long partition takes linear space. An entry whose commits are in neither place is retried each minute and never
deleted, because a peer that has its base may only be down.

## A submit that lands twice

A fault run at the full write rates found one submit twice on its branch. The client had given up on a replica that was waiting for a snapshot, and
repeated the submit at another. The first replica then lost its majority, took the open request provisionally, and replayed it. The state remembers
each commit that a submit rebuilt, but the journal held only the rebuilt tip, so the replay neither read nor wrote that record. A revert in between
would have been undone.

An entry now lists the submitted commits. If one has landed in another form, there are three choices:

| Option | Why not, or why |
|---|---|
| Drop the entry | Its tip was acknowledged, and others in that office may have built on it |
| Merge it, keeping the branch's files | The change is in the history twice, and once without effect |
| Keep it as a diverged ref (chosen) | Nothing is lost and the author is told. Later pushes that build on it diverge too |

A replay also used to fast-forward any branch that was at the entry's old tip. If the push had been in doubt and had committed, and someone then reset
the branch to discard it, the replay brought it back. The branch's epoch now decides first.

## One entry that stopped or diverted the others

| Fault | Cause | Now |
|---|---|---|
| A replay recreated a branch that the majority had created and deleted | A branch that does not exist has no epoch, so "absent then" equalled "absent now" | A deletion leaves a marker, and the entry stores the marker's version from before its first evaluation |
| One server error stopped the replays of all repositories, and pushes got "main has moved" | The loop retried the first entry forever, while the replica advertised that entry's tip | Each entry backs off by itself and blocks only its branches. A push to one is told the cause |
| One conflict diverted every later push to that branch | Each later tip has the conflicting commit as an ancestor | The later push's own commits are copied onto the branch |

For the first I considered marking the push id in the ordinary attempt. That covers a push in doubt, but not one that the user
repeated at another replica before deleting the branch.

For the third, the options were:

| Option | Why not, or why |
|---|---|
| Merge the later tip, with a tree that leaves out the conflicting push | Ids survive, but the conflicting commit becomes an ancestor of the branch. Merging its diverged ref then says "Already up to date", and its changes are lost without a message |
| Copy every later push that applies | A revert of the diverged push applies as nothing, and is undone when the author lands that push. The author's own later commits may need it |
| Copy it if it has another author and shares no file with the commits that did not land (chosen) | The originals stay under `refs/replayed/`, so an acknowledged revision is still reachable from a ref |

A push with a merge commit is copied as one commit, since its merge may have the diverged commit as a parent. The same ref now keeps a
submit that landed twice: "diverged and is not on the branch" was false for it, and `git causal resend` makes that case ordinary.
