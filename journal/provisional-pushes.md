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
