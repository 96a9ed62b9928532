# Independent check of sidecars, landings and moves

## Method

Someone who wrote none of the three rules ran 112 short scenarios with `causald dev`, Git, Git LFS and `git causal` under the default
settings, and read each transcript. 25 of them started with the programs of eb6fd39c and continued after an upgrade.

No scenario lost an edit, gave a group two holders, or put another user's edit on a trunk against the rule. The landing check refused
cherry-picks, squashes, rebases, an octopus merge, a detour through a new scope, a re-created trunk, a bare carry trailer, and the sync commits of
the last release. Swaps, a chain of three moves, and moves in two scopes kept each asset beside its GUID.

Of 24 model seeds of 50 steps from 9700000, three failed. One is in the table. In 9700010 a submit withheld a carried delete and forked an asset,
and in 9700018 a restore copied an asset that two scopes had moved. This check fixed neither.

Not covered: cut-off replicas, the web pages, real Unreal redirectors, and sparse checkouts.

## Finds

| Find | Rule | Test |
|---|---|---|
| After an upgrade or an import, a branch has edited an asset and later its sidecar. The advised `merge --ours` or `--theirs` was refused as `behind`, sometimes for a branch that the user was not on | A merge's lock takes the edited file's head from one branch, and the group's other heads from either side | `TestEveryChoiceAboutASidecarThatWasEditedWithoutALockCanBeSubmitted`, `TestMergedRevisionsSupplyOnlyTheHeadsOfTheOtherFilesOfAGroup` |
| In such data, `lock --take` of a moved asset left the trunk's edited sidecar at the old path, so its GUID was at two paths | The check of a carry includes the sidecars that it keeps | `TestSyncAsksBeforeItLeavesTheSidecarOfAMovedAssetBehind` |
| `restore --to` skipped the check, and gave a second file the asset's GUID | `--to` answers only which file is the asset. A repeated GUID needs `--keep-both` | `TestRestoreToAPathAsksBeforeItDuplicatesAGUID` |
| `locks X.meta` listed nothing while the group was held, `unlock '*.meta'` did not undo `lock '*.meta'`, and `submit --land X.meta` did not choose the asset | One function decides whether a filter selects a group | `TestFiltersThatMatchASidecarSelectTheLockOfItsAsset`, `TestLandOfASidecarChoosesItsAsset` |
| The lock of a script's or a directory's sidecar advised `*.meta lockable`, which the upgrade steps remove | No attribute is advised for a sidecar | `TestLockOfAMergeableSidecarAdvisesNoAttribute` |
| Model seed 9700017: `merge --squash` ended with a failed assertion of Git 2.39, in the search for renamed directories | That search merges the renaming side with the merge base plus its probes, which has no renames | The model's script `squash-of-directories-that-both-sides-renamed` |
| The refusal of a stock merge of a sidecar edit without a link says that it discards an edit, although the trunk made none | Not fixed. The advised choice works | `TestKnownIssueMergeOfASidecarEditWithoutALinkIsCalledADiscard` |

For the first find, the plan chose a branch by the head of one file, while the grant needed the heads of all. Choosing by the whole group is not
enough: if the trunk has edited the sidecar and the branch the asset, no commit has both heads. Granting such a branch any lock would let it edit a stale
sidecar. So the plan names the other heads' revisions, and the request repeats them. They never count for the requested path.

## Surprising, and within the rules

- Creating a sidecar is a later edit of its group. If an editor generates one for a carried asset that was pushed without it, the next `submit -m` lands that asset, and says so.
- A stock push may carry one file of a group without the other. Each can then be retracted by itself.
- `git lfs unlock` of an asset does not see an uncommitted change of its sidecar, and fails for the second of two paths of one group.

## The model's oracle

Each hunk of `git diff eb6fd39c -- test/model` was compared with what the design withdraws.

| Change | Verdict |
|---|---|
| A merge need not keep the undo of squashed text, and may stop at a renamed directory | Withdrawn: text merges as in Git. `undo-lost` still checks assets, and has a new self-check |
| A stock push of a carry, or a submit of an unchosen one, need not succeed on a trunk | Withdrawn, and replaced by `landed-unchosen`. The exemption also covers repeated content, which the oracle cannot place |
| A lock need not succeed if the sidecar is modified or behind | Withdrawn: one lock per group. A sync of newer settings must still succeed |
| A restore with "keep both" may copy an asset that only another branch has | A recorded choice, limited to the path that the question named |
| Any question about a scope was accepted once a release existed | Too wide. It now fails unless the release has the branch's fork point |
| Confirmations, settings in sidecars, `submit-copied`, `scope-changed`, five scripts that left `open/` | Stricter than before |
| Repositories require the base revision unless a user has a stock clone | Follows the new default |
