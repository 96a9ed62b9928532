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
