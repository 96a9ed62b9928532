# The order of repair and restore

## Problem

An empty replica copied in hash order, so it had the current files only at the very end, and it looked healthy meanwhile. A restored cluster served nothing until a majority had every object.

`BenchmarkRebuild` in `test/transfer` times an empty replica until it has the trunk's 256 MiB, a third of the history, over 100 Mbit/s and 80 ms. Those bytes alone take 21.5 s.
Old (624a32a5) and new ran alternately, at load averages of 80 to 580.

| | Old | New |
|---|---|---|
| Time from the replica's start | 73.2 s, 73.4 s. The first run has no result | 26.1 s, 26.6 s, 26.4 s |
| The trunk's bytes as a share of the link, from the first fetch on | 30%, 30% | 90%, 91%. The first run did not time that fetch |

From the start the share is 81 to 82%, since the replica takes about 3 s to join and get the state. A rebuild with millions of objects was not measured.

## Order

| Option | Why not |
|---|---|
| A priority queue of all absent objects | Memory grows with the store, and it must survive restarts |
| Passes one after another, objects at risk first | That pass asks the peers about every absent object, and the link is idle meanwhile |
| Passes that share slots by priority (chosen) | Each holds one batch. The store itself is the progress. The order is not strict: a fetch of history that has begun is not interrupted |

The other options were not built. Each tip is compared with the next newer one. Comparing each with the trunk would cost branches times changed files, and comparing
with the merge base would miss the old trunk versions that a branch still has. The trees are walked only if peers offer more than 64 objects or 64 MiB, or every retry of a
sweep with one lost object would walk them.

A replica that replays a long log would queue the oldest versions first, so it hands a large queue to the sweep.

## Restore

`restore --defer-lfs` writes one record, which names the replica and the directory. Keeping it in the state lets that replica lose its disk. An LFS record with a lower version
is *restoring*: it proves no majority, so a push confirms it and writes it again, and a learner votes without it. That needs no flag per object.

The backup is never reported as a copy. A search without a result asks the replica to copy the object, and searches again, so a hash is verified before anything is offered.
An absent file is never taken for a loss (`independent-check-of-assets.md`).

The end reuses the preparation of a member's removal, with two differences. Learners count: with two of three voters still learners, the first voter alone would be a majority.
And a voter that has restarted meanwhile makes it repeat, since it may have rejoined with an empty disk under the relaxed rule.

It is off by default. After a plain restore the backup may be unmounted, and a corrupt object stops the command while another snapshot can still be chosen.

The first version called the upload of a restoring object unnecessary while the backup was unmounted, so a clone that had the object could not unblock its own push.
