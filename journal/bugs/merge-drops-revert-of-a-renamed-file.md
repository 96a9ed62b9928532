# A merge dropped a revert if either side had renamed the file

**Found by** two model testers, one with a sidecar and one with a plain text file.

**Symptom.** A change reached another branch by a carry or a squash, one side reverted it, and one side renamed the file.
`git causal merge` had no conflict, and brought the change back.

**Cause.** The merge of a file one commit at a time followed one path.

**Fix.** `listRenamedSeries` joins the changes at the source and at the destination of a rename, and the conflict is at the destination.
Two sidecars with different GUIDs are no rename.

**Cost.** Two rename detections, if a side has changed a text file twice and a side lacks it. The index has a stage for
that conflict only from a side that has the new path, so `git checkout --ours` or `--theirs` can fail; the markers have both versions.

**Wrong guess.** By reading, `removeRenamedFiles` dropped the conflict. But the series ends in a delete, which equals Git's result at that path, so there was none.

**Remaining seeds.** Of seven failing seeds of a fuzzer of sidecars, one passed before this fix, and three pass with it. The others had
[a revert in a resolution](merge-drops-revert-in-a-resolution.md), or after a squash in [a merge](merge-drops-revert-after-squash-across-move.md) or [a carry](carry-drops-revert-of-a-squash.md).

**Tests.** `TestRevertOfACarriedSidecarThatWasThenMovedConflicts`, `TestRevertOfASquashedChangeConflictsAfterARename`,
`TestMergeAfterASquashAnEditAndARenameHasNoConflict`.
