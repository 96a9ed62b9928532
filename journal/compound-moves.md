# Compound moves

## Problem

A chain orders one path in one scope. A move that was retracted, or that another scope made, has no such order, and the planner
had one walker for each case that the model test had found: 647 lines in four files. `restore` had 1,165 more, which traced an asset
by equal content. Two of 150 long seeds still ended with an asset at two paths.

## Design

| Part | Rule |
|---|---|
| `assetGraph` | Versions are one asset if an edit or a stored move connects them, in any scope, void or not |
| `checkPlannedTree` | A plan has no asset or GUID more often than some input, and no pair of asset and sidecar that no input has |
| `takeForeignMovesWhole` | If two scopes have an asset at different paths, its group comes from the side that changed it, or is a conflict |
| `takeConflictsWhole` | A carry that fails the check takes those paths from one of its revisions, or asks |
| `markForeignMoveDiscards` | The push check refuses a merge from another scope that duplicates a moved asset, or revives a deleted one |
| `restore` | Follows a live move with one destination. Otherwise it lists every connected path that has an asset, and asks |

The first plan was to take the whole group wherever it has a void link. That is built only where the check fails. A retract is a
recorded fact that orders the group: if a branch edits `f` and then has its move retracted, while the trunk adds another file at the
destination, the right result has `f` from the edit's revision and the destination from the trunk. Neither side has both, so either
answer to a question would discard live work. For a carry, the whole group also takes more of other users' work than the file needs.
Both arguments are from reading; the broader rule was not measured.

## Measurements

`TestRandomPlansNeitherDuplicateNorSeparateAnAsset` runs 120 changes, retracts, planned carries, merges and squashes on five branches in
two scopes, over 12 paths, and knows which asset each content is. A seed is one walk with sidecars and one without.

    go test ./internal/chain -run TestRandomPlans -walks 1200 -first-seed 0

| Code | Walks | With a duplicate or a separated sidecar |
|---|---|---|
| The four files, with one lock per asset and its sidecars | 400 | 72: 32 carries, 24 merges and 16 squashes |
| The check and the rule, seeds from 0 | 1,200 | 1 |
| The same, on unseen seeds from 100,000 | 1,200 | 3. Two were holes in the check of sidecars, and are fixed. Seed 100,182, a carry without GUIDs, was not analyzed |
| With that fix, on unseen seeds from 200,000 | 1,200 | 0 |

The first 1,200 walks were also used to develop the graph. No conflict needed more than one choice, no plan of pushed work was stale, and every
planned carry and merge was accepted. 42 of about 28,000 carries asked. The first 400 walks made 10,964 choices, against 7,842 in the old ones, of which 72 ended early.

In whole clones, with 120 steps, before the last fixes of `restore` and of the sidecar check:

| Seeds | Runs | Failures |
|---|---|---|
| From 9600000, with the first graph | 17 | 4. None was a duplicate or a dead end of a plan. In one, `restore` of a stashed version kept the newer sidecar, which is fixed |
| 9610000 to 9610017 | 18 | 0 |

That is far from the 300 seeds that the rule was to pass. The rule stays on the strength of the walks above.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A graph of the request's scope and the merged one | 20 of 200 walks had a duplicate | A merge can bring both ends of a move with no evidence left. The check reads all scopes, starting from the side with fewer changes |
| Every edit continues the version that it replaces | 17 of 300 | A chosen version of another scope is stored as an edit of whatever asset it replaces. That joined two assets, and an input with both hid the duplicate. Only the link that brought new content counts now |
| Every stored move counts | 6 of 1,200 | A merge between scopes stores moves by file name. A move of the same content now outranks those |
| A check of only the sidecars that the plan decides, and of GUIDs only after a move | 2 of 1,200 | A retract can remove an asset whose sidecar both sides have, and a higher link can be another asset at the same path |
| No rule for a cherry-pick | 2 of the model's scripts | The pick of an unpushed move whose source is gone is a conflict |
| No rule for an unpushed file at the destination of a retracted move | 1 script | It is stale, since no link connects it to the asset |

The walks omit a commit that deletes one asset and adds a namesake without GUIDs, and do not count redirectors as assets. With such commits, 2 of 300
walks had a duplicate: the stored move is wrong, so the graph counts two assets as one. The remaining walk, seed 229, has such a move from a merge.
Asking whenever no input has the same two paths would find those, but would make a conflict of two independent moves after an ambiguous one. It is not built.

A squash is planned as a merge, and about 1 in 700 was then refused as `behind`: after a choice, or from another scope. The old code had that too, in 2 of 2,319.

## What it costs

Repeated squashes of another scope now ask at each move, because no ancestry shows that the first side only copied. `restore` of a rescued or retracted
move takes one more command. The check reads one record per scope for each file that a carry takes; that was not timed.

## The short merge check

A void link can have the content of a lower live link: a retracted revert. A branch at that link lands without changing the file, and the trunk is then below
a commit in its history. The retract now stores each such file, and the short check examines them all. Listing every retracted file would make all
merges pay for one large retract, and the others cannot cause the difference. With the test's exemption removed, both checks agree in 3,000 histories of each
model. Reverts that were retracted before the upgrade are not listed.

## Tests

| Row | Test |
|---|---|
| K33 | `TestStockMergeThatKeepsBothDestinationsOfAnAssetIsRefused` |
| K36 | The model's script `sync-of-a-squash-that-replaces-two-moves` |
| K37 | The model's script `sync-of-a-republished-half-of-a-retracted-move` |
| K38 | `TestRandomPlansNeitherDuplicateNorSeparateAnAsset`, `TestSyncAsksBeforeItLeavesAnAssetAtTwoPaths` |
| K56 | The scenario `merge_of_a_trunk_that_landed_a_retracted_revert_discards_the_edit` |
| K71 | `TestRestoreOfARetractedNewFileThatIsNotMarkedLockable` |
