# The plan replaced a correct merge of a sidecar

**Found by** a model tester of the client.

**Symptom.** After a criss-cross merge or a squash, a pushed revert of a setting came back without a conflict. In one variant the advice looped.

**Cause.** To undo false renames, the plan merged every sidecar again from one merge base. That overrode Git's virtual base and the client's own corrections.

**Fix.** No rename involves a path that the base and both sides have, so the plan leaves it alone. The client lists the conflicts that it has added separately.

**Wrong guesses.** Omitting those conflicts left two GUIDs in the sidecar of an asset that was put back over its replacement, which the model test found
(`TestSquashKeepsTheGUIDOfAnAssetThatWasPutBackOverItsReplacement`). The server cannot look for markers instead: it does not have the result's blob.

**Found by a model tester of the fix.** A revert to exactly the link's version still counted as no change. It now conflicts if both sides have had a newer version.
Reading each sidecar in each commit made a merge of 1,000 sidecars over 8,000 commits time out, and so did comparing the GUIDs of 2,000 moved ones in pairs. Both are indexed once per plan; no test measures that.
The first index skipped merges, and missed a version that a merge had made (`TestRevertOfASquashedSidecarThatAMergeMadeConflicts`).

A revert that is followed by a move is [a bug of its own](merge-drops-revert-of-a-renamed-file.md).

**Tests.** `TestRevertOfASquashedSidecarToTheVersionOfItsLinkConflicts`,
`TestMergeKeepsTheRevertOfASidecarAfterACrissCrossMerge`, `TestRevertOfASquashedSidecarConflicts`.
