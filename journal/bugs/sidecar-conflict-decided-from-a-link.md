# A conflict in a sidecar was decided from the wrong base

**Found by** a model tester of the client.

**Symptom.** Two users changed one setting in the `.meta` of an asset that nobody had edited since the first push. The second submit succeeded and removed all of the first
user's changes. With an edited asset, a revert was dropped, and so were changes that a carry had not taken.

**Cause.** For a conflict, the plan replaced the merge base by the sidecar at the asset's earlier link, which is right after a squash. But a base link names the trunk's
current tip, a link can be older than the merge base, and the later side need not have taken that version.

**Fix.** `selectLaterSidecar` needs an edit link that the merge base lacks, and a commit of the later side with exactly that version. Anything else stays a conflict.

**Wrong guesses.** Comparing link indexes alone still used a base link when the merge base lacked the asset. Requiring the exact version on the side itself made ordinary
squashes and merged carries conflict, as a model tester of the fix found. A carry that changed the sidecar now counts too, and so does the history of up to 8 later links.

**Tests.** `TestSidecarOfAnAssetWithoutEditsConflicts`, `TestRevertOfASidecarConflictsWithAnAdjacentChange`, `TestMergeConflictsAtASidecarThatACarryDidNotTake`,
`TestMergeTakesASidecarThatBuildsOnItsOwnThroughCarriesAndSquashes`.
