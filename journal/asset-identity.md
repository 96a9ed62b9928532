# One check that an asset keeps its GUID

**Problem.** A model tester of ordinary Unity work published a GUID at two paths, another asset's GUID, and an asset without its sidecar, each with exit code 0.
The existing plan check covers only the unmergeable files of a merge, a sync or a restore. Stock Git and the user's own commits passed none.

**Decision.** `submit` checks the commit that it would publish against its base, whichever command made it. Three causes are also fixed where they arise:
[the merge's pairing](bugs/merge-pairs-unrelated-sidecars.md), [half of a move](bugs/half-move-of-mergeable-assets.md) and [an ignored sidecar](bugs/ignored-sidecar-of-a-move.md).

| Option | Why not |
|---|---|
| Search the whole tree for a repeated GUID | A partial clone would download every sidecar, and the server stores no index of GUIDs |
| Ask at every changed GUID | Replacing an asset, and moving one onto another, are ordinary. The check asks only if the asset's bytes are unchanged, or it is left without a GUID |
| Check the versions that a merge or a carry brings | Their author has confirmed them, and each later merge would ask again |
| Confirm with `--overwrite` | That also lets the push discard a colleague's edit |

**Wrong guess.** The first version refused the commit that moves a sidecar after its asset. `TestCarryTakesASidecarReplacedInALaterCommit` showed that.

**Gaps.** A model tester of the first version moved an asset and left its sidecar unchanged, changed a directory's GUID, and saw `status` call a refused commit safe. All three are covered now.

**Cost.** A submit without a changed sidecar or a move does one more comparison of trees. Otherwise it reads both versions of each sidecar that the user changed.
The existing tests that build such a commit on purpose now pass `--overwrite-guids`.

**Limits.** A copy of an untouched sidecar passes, and so does a stock `git push`. `status` does not judge an uncommitted change of a GUID.
