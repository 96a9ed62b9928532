# Moves

## Problem

A delete has no content, so every delete of a file matched the chain's delete link. If a branch had moved `f` to `g`, a
stale branch that renamed `f` to `h` was accepted as a carry of the delete plus a creation, and the asset had two live copies.
One scenario script even asserted that result. A lone delete on `main` counted as a carry too, and removed the asset.

## Where destinations live

| Option | For | Against |
|---|---|---|
| A list in each delete link | One read | Quadratic when every delete has every new file as a destination |
| One stored set per commit | Linear | Every creation writes more state, and stored deletes would still need the next option |
| Derive them from the link's revision (chosen) | No state; old and new deletes share one code path | A request that meets a delete diffs its commit once |

Only the last was built. A set is indexed once per request and checks are memoized by set, so a test holds a squash, a plan
and a retract to a constant number of record reads per file in all three kinds of move. The one field that had to be stored
is `Link.OldTip`: a fast-forward from another scope makes links whose revision's own diff does not show the move.

`BenchmarkLargeMove`, three replicas, one run on 32 cores that other work kept at a load of 50 to 65, in seconds:

| Request | 20,000 files | 200,000 files |
|---|---|---|
| Push the move | 1.5 | 27 |
| Refuse one lock, naming the destination | 0.05 | 0.44 |
| Refuse the deletes alone | 2.0 | 29 |
| Squash | 1.9 | 34 |
| Fast-forward the trunk | 1.3 | 23 |
| Plan a carry of one file, which brings the whole move | 2.7 | 58 |

A refused lock pays for the diff each time. A cache across requests would remove that, and is not built.

## What the model found

`TestRandomMovesNeitherForkNorLoseAnAsset` tracks which asset each content belongs to. The first rule failed it twice
within 110 seeds, and now passes 20,000.

1. A branch was excused from a destination because that was deleted later. The delete was then retracted, and merging the
   branch took the asset off the trunk. Removing anchors on a retract would not cover the branch that made the move, which
   reaches the delete by ancestry. So a delete is checked again when a merge or fast-forward brings it to a trunk. Checking
   every merge was rejected: a trunk that already holds half of a move from the first version could never be merged again.
2. A commit that was past a destination's delete counted as having the destination, without a look at where it had gone.

Three more holes came from reading the rule:

- A squash of `f` to `g` to `h` leaves `g` absent, which is also its base link. Merging a branch that still had `g` then gave
  both `g` and `h`. A followed delete is now anchored at the commit.
- Taking a new file at the old path skipped the move without carrying any delete.
- Retracting Unreal's redirector left the old and the new path both editable.

## A rename with new bytes

A commit that carries a delete and creates a file with a new name and new bytes may be a second move or two unrelated
changes. Refusing all of them would refuse a squash that also adds a file. It is refused only if the deleted version is
outdated, since only then can edits be lost, and a trailer states that the carry is meant. From the latest version it is
accepted, as a copy would be.
