# An asset and its sidecars have one lock

## Problem

Text sidecars (`.meta`, `.import`, `.uid`) were merged by line, while their assets were ordered by a chain. Carries and squashes
leave no merge base, and Git's rename detection pairs the similar sidecars of different assets. Eight files of 1,730 lines guessed the
base and the asset from GUIDs and equal content. Eleven known issues remained, of which eight lost or misplaced a setting.

## Options

| Option | Result |
|---|---|
| Keep fixing the line merge | The `bugs/*sidecar*` entries: each fix added a guess |
| `*.meta lockable` | Right content, but a second lock per asset. It failed 16 of 49 model seeds on that lock in the design's trial |
| One chain for the group | Not built. A link has one blob, so every stored link and every position test would change |
| **A chain per file, and the lock on the owner's record** | Built. Pushes, moves and merges treat a sidecar as any unmergeable file |

## Decisions

- **The owner must be a file.** Attributes also match directories such as `Plugin.bundle/`, whose `.meta` must stay mergeable.
- **A sidecar keeps its own lock if its owner is mergeable**, as with a binary `.import` of a script. Choosing the record by name
  alone would have made that script unmergeable. So a grant of an owner also checks its sidecars' holders.
- **One marker in the grant's read set.** Three sidecar records would double the keys of every lock command. Each write of a sidecar's
  record rewrites the owner's `SidecarChange` instead. The owner's record cannot stand in: a grant tolerates finished locks of it.
- **The migration links only unlanded links, and only versions made on top of the sidecar's head.** Linking every version would put a
  branch's untouched sidecar after the trunk's newer setting, and its merge would revert that silently. Landed links would precede
  the base link, where they match no position.
- **A transferred lock keeps its id**, so the holder's ledger and queued release still apply.
- **An import ignores a branch's sidecar edits, then runs the migration's function.** As ordinary edits they would fork the sidecar
  whenever two branches touched it, and strand the edit that belongs to the asset's link.
- **A carry still takes the `.meta` of a directory that it creates**, and a submit by path now does too. That rests on the trees, and
  without it Unity generates a second GUID.

## Cost

`go test ./internal/server -bench Locks` with 4 processors, alternating with a build that omits the sidecar check and the marker.
The machine's load was above 100. The benchmark locks at the trunk's tip, so it omits the tree lookups that a branch adds.

| CPU time | Without | With |
|---|---|---|
| Stock lock and release, µs per pair | 517, 543, 501 | 565, 555, 507 |
| Batch of 100, µs per file | 78, 92, 84 | 99, 101, 92 |

## Wrong guesses

- A retract first voided every later link of each group that it reached, also through a move. The chain's random move test lost
  edits within a few seeds. Only the named file's group gets that now; elsewhere a later link refuses the retract.
- Requiring the group marked a move's source as a sidecar's companion, and `lock --sync` of the destination stopped asking.
- The client verifies a grant against the requested paths, and rejected the owner's lock. Earlier clients still do.

## What it does not do

- Stock Git has no merge driver for sidecars, since `*.meta` also names those of scripts, which must merge offline. It can report a
  conflict that `git causal merge` does not have.
- If an asset's move is pushed without its sidecar, a carry takes it so. The sidecar comes with the next sync after its own move.

## Tests

All are in `test/artist/sidecarlock_test.go`. The rule's scripts are in `internal/chain/scenario/scripts/sidecars.txtar`, and the
migration's checks in `test/upgrade/sidecars_test.go`.

| Row | Test |
|---|---|
| K15 | `TestRevertOfASquashedSettingSurvivesAMoveAndTheReuseOfItsPath`, `TestCarryOfAMoveBesideACopyWithTheSameGUIDKeepsTheSetting` |
| K16 | `TestMergeKeepsTheRevertOfASettingThatCameWithACarriedMove` |
| K17 | `TestRevertOfASettingSurvivesACrissCrossMergeOfAReusedPath`, `TestUnlockedSettingNeverLandsInTheSidecarOfAnotherAsset` |
| K18 | `TestMergeKeepsASettingThatTheMoverOnceTriedAndUndid` |
| K19 | `TestUnlockedSettingNeverLandsInTheSidecarOfAnotherAsset` |
| K23 | `TestMergeKeepsTheRevertOfASettingThatOneSideOnlyCarried`. Other text merges as in Git |
| K34 | `TestDroppedCarryOfAMoveLeavesItsSidecarAtOnePath`, `TestSidecarEditInAMergeAboveACarriedMovePublishesThatMove` |
| K35 | `TestSyncAfterARetractedMoveOverAnotherAssetRestoresBothGUIDs` |
| K73 | `TestMergeOfManyMovedSidecarsStartsNoProcessPerSidecar` |
| K75 | `TestMergeOfARevertedCarryOfADeleteHasNoConflict` |
| K77 | `TestSidecarOfAnAssetThatAnotherScopeMovedNeedsAChoiceAndHasNoMarkers` |
| N12 | `TestSubmitByPathTakesTheSidecarOfItsNewDirectory` |
