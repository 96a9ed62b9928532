# Moves

## Problem

A delete has no content, so every delete of a file matched the chain's delete link. If a branch had moved `f` to `g`, a
stale branch that renamed `f` to `h` was accepted as a carry of the delete plus a creation, and the asset had two live copies.
One scenario script even asserted that result. A lone delete on `main` counted as a carry too, and removed the asset.

The first answer, kept [below](#the-first-design-guess-at-each-use), took every file that a commit created as a possible
destination of its deletes. That was wrong for real projects. In five public Unreal and Unity histories (5,357 commits), 15% of
the commits that touch assets both delete and create, and 61% of those have a delete with nothing to suggest a move. Where
Unity's GUIDs could settle it, the guess was wrong for 190 of 192 deletes. Each hole that the model test found got a walker of
its own, and they did not converge.

## Four designs

These figures come from the design study that preceded the change, not from this code. The last three rows are models of the
server's rule in one scope, without sidecars or unpushed work. The walks have 120 steps and differ in detail.

| Design | Random walks that fail | On real histories |
|---|---|---|
| Guess at each use | 13%, run in whole clones | 11 of 172 landings refused wrongly; a fifth of the locks on One File Per Actor branches report a false move |
| One chain per asset, with links of path and blob | 0 of 500 with one change per commit, 136 with up to three | Needs new state and a new API, and a wrong pairing cannot be undone by restoring the file |
| One group per commit of all its deletes and creates | 1 of 500 | Not replayed, since it joins unrelated files as the guess does |
| Moves stored from evidence (chosen) | 15 of 3,000, each after a holder deleted the asset or restored an old version | 941 commits with no landing refused; 3 commits need a lock |

The price of the choice: a rename that changes name and bytes and leaves no evidence is a delete and a new file.

## Where a move is stored

Only the ring was built; the others were rejected on paper.

| Option | Against |
|---|---|
| The members in each link | Quadratic for equal blobs |
| A record per move | One more key, table and read per move, and a directory move is 200,000 moves of two |
| A ring through the links (chosen) | Listing a move reads each link, which every caller needs anyway. An import that drops a forked link must relink the ring |

Each link also numbers the asset that its path had and the one that it got. A set of members alone cannot say where `f` went
when one commit moves `f` to `g` and `g` to `h`. `Record.HasMoves` keeps a file that never moved as cheap as before.

## Accidental evidence

The model joined every path with one blob or one name. Real projects have hundreds of equal placeholders and of files named
`LightingData.asset`, which would make a directory move one unit. So the detector pairs the paths with the longest common
suffix first, gives each version to one kind of evidence only, and ignores the empty blob.

Wrong guess: redirectors first, as the strongest evidence. A redirector is itself a file that can be moved, and one that named
a changed path then hid its own move. The walks found two copies of such redirectors, so GUIDs and blobs now come first.

A file name used to pair a version that a redirector had already joined. A move beside a new file with the old name then had
two destinations, and `restore` chose the wrong one. Names now pair only versions without other evidence.

The revert of a redirector's move onto an existing path is two edits, and only the old versions show it. They are read if the
commit deletes a package or restores bytes that the server already has, so that a plain edit fetches none.

A commit that only creates, only deletes, or changes one package reads no bytes. One that edits several packages must read
those of up to 64 KiB, because Unreal's move back over a redirector is two edits. Those of up to 8 KiB were already read for
conflict markers. The largest real redirector that we saw has 3.3 KB.

## Where the rule differs from the model

| Change | Why |
|---|---|
| A move that the trunk already splits does not bind | An import or an earlier release can leave one, and no branch could merge that trunk again |
| A trailer skips a link that would split a move, and is not refused | It names a whole revision, whose other deletes match any branch that lacks those files |
| A carried delete that skips an edit may stand beside a create if it has a trailer, or if it passes a move | The asset is accounted for, and a squash with one more file is ordinary work |
| A carry onto a path whose head is a delete becomes an edit if it ends a new move, or is the sidecar of a new create | Otherwise a later merge applies that delete to the asset, or to its GUID. The walks with sidecars found the second |
| An edit in a merge that leaves a void link must leave the connected ones | Git follows a retracted rename and puts another version at its destination |
| A retract also voids the unlanded sidecars of the same commit | They stayed behind without their asset |

Two relaxations failed. Waiving a move's requirement whenever the trunk and one parent had passed it lost an asset in 12 of
1,800 walks, because it skipped the moves further along that path. Dropping the lock for a version that was plainly deleted
before the path's next move gave two copies, when that version had been restored in between.

## The migration

Detecting old moves at each use would have kept two code paths. The leader now runs the same detector over the stored links,
grouped by the step that appended them, and sets a marker on the scopes last. The writes are idempotent, so there is no cursor.
The first release could void half of a move; those halves stay two files. Bytes that no reachable replica has stop the migration,
unless every replica is reachable: a lost object would otherwise block the repository forever.

## Measurements

`TestRandomMovesNeitherForkNorLoseAnAsset` is a port of the model's walks to the real rule, with and without lockable sidecars.
Its reverts are limited to those that leave evidence. Before the detector's last two changes, 2,400 unseen seeds of each variant ran:

    go test ./internal/chain -run TestRandomMoves -walks 14400 -first-seed 5000000

| Of 4,800 walks | Cause |
|---|---|
| 3 end with two copies | A holder had restored an old version of the asset by a revert |
| 1 loses the asset on a branch | A merge of two retracted versions kept the retracted delete. The trunk keeps the asset |
| 4 have a planned commit refused | The plan separated a sidecar from its file, and the walk's repair of that was refused |

After those changes, another 4,800 walks from seed 7,000,000 had one failure, with two copies. A holder had deleted the asset at
one path and restored it at another. No commit connects those, so the walks now count that as the holder's copy. Of 8,000 walks
(2,000 seeds each from 5,000,000 and 7,000,000), none then had two copies, and 12 failed otherwise:

| Walks | Cause | Change |
|---|---|---|
| 7 | The two merge checks differed. The short one skipped a move on the trunk whose other file a parent had at a void link, and could accept the loss of the asset | A moved file at a void link gets the full check |
| 1 | A merge of two retracted versions kept the delete | Such a merge is refused if the live link has the asset |
| 2 | A trailer anchored a recreated sidecar without its file | The trailer skips it, and a carry of the sidecar includes the file |
| 2 | A sidecar left a void delete without its file | The closure connects their void links |

Of 8,000 unseen walks (2,000 seeds each from 9,000,000 and 11,000,000), 2 failed. Another 8,400 (4,200 seeds from 13,000,000)
had 6 failures in 5 seeds. Three changes fixed all of them:

| Seeds | Cause | Change |
|---|---|---|
| 11000105 | A trailer computed one closure per move. A file whose floor is in that move does not pass it, so of two files at void deletes only the first was anchored | Links at the floor share a closure only if their void links are connected |
| 11001688 | Two retracted moves had one destination, and their merge kept one version while both sources stayed deleted | A merge that keeps void content may drop no moved link from which that content does not derive |
| 13001881, 13001975 | A commit that only edits read no GUID, so a move onto an existing file with new bytes became a move of the two sidecars alone | GUIDs are also read if one sidecar gets another's old blob |

Seeds 13000794, 13002498 and 13004183 passed after the first two changes and were not analyzed separately.

Indexes do not say which void link another was appended to, because the preceding link may have been void already. The merge
check therefore locates the parents of the link's revision, and only for a file with moves. Wrong guess: to count any retracted
move of the kept version as an asset at risk. That refused a merge which kept a move over a retracted create, and loses nothing.

With the first two changes in an earlier form, 20,000 unseen walks (10,000 seeds from 15,000,000) passed. With all three, 1 of
20,000 fails (10,000 seeds from 17,000,000), as it did before them:

| Seed | Cause |
|---|---|
| 17004771, open | A holder's revert restores an old redirector and, by name only, moves the asset back to that redirector's target. The redirector takes precedence, so the real source is a plain delete, and a carry without it has two copies |

Letting a name pair a redirector's target with a delete should fix it, but would join one unrelated delete to every redirected
file of that name. It is not built. A commit that only edits, and moves a GUID between sidecars whose other bytes change too,
is still no move by GUID.

`BenchmarkLargeMove`, three replicas, in seconds. Old and new alternated on 32 cores that other work kept at a load of 70 to 290,
so only the differences of an order of magnitude mean anything. The new pushes of 200,000 files were slower, but ran at
a higher load (118 at the end, against 69).

| Request | 20,000 files, old (3 runs) | New (3 runs) | 200,000 files, old (1 run) | New (1 run) |
|---|---|---|---|---|
| Push the move | 4.4; 10.3; 7.9 | 8.2; 5.1; 3.7 | 67 | 110 |
| Refuse the first lock | 0.11; 0.53; 0.25 | 0.004; 0.002; 0.004 | 1.5 | 0.009 |
| Plan a carry of one file | 6.1; 11.7; 17.7 | 0.010; 0.001; 0.004 | 74 | 0.005 |
| Refuse the deletes alone | 2.4; 5.0; 8.3 | 3.8; 2.9; 3.0 | 41 | 74 |
| Squash | 5.2; 5.9; 10.6 | 6.5; 3.1; 3.1 | 65 | 87 |
| Fast-forward the trunk | 1.7; 1.6; 3.0 | 3.3; 2.4; 1.9 | 35 | 87 |

At a load below 12, with 20,000 files and both running at once, only the fast-forward was clearly slower: 1.60 s against 0.96. It read
each record and its index of contents several times. With one read of the base link per file, both took 0.88 s in one run.
One-file pushes, merges and locks were no slower (three alternating runs, medians of 40).

The expectation that the rule would shrink was wrong. The files for carries, edits, moves and retracts had 2,395 lines and now
have 2,491: seven files of walkers and caches are gone, but the detector takes 420 lines and the migration 76. Without those two,
which do work that the old rule did not, the rest is 17% smaller.

## The first design: guess at each use

### Where destinations live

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

### What the model found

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

### A rename with new bytes

A commit that carries a delete and creates a file with a new name and new bytes may be a second move or two unrelated
changes. Refusing all of them would refuse a squash that also adds a file. It is refused only if the deleted version is
outdated, since only then can edits be lost, and a trailer states that the carry is meant. From the latest version it is
accepted, as a copy would be.
