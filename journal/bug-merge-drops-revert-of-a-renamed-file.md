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

**Still open.** Of seven failing seeds of a fuzzer of sidecars, one passed before this fix, and three pass with it. No fix was tried for the others:

- A revert that is the resolution of a merge conflict is in no series, which omits merge commits.
  `TestKnownIssueMergeDropsARevertThatIsTheResolutionOfAConflict` shows it. The diff against the first parent would repeat the other parent's commits, and break other series.
- Two seeds combine a revert with a squash across a move, one in a merge and one in a carry. Their causes were not traced.

**Tests.** `TestRevertOfACarriedSidecarThatWasThenMovedConflicts`, `TestRevertOfASquashedChangeConflictsAfterARename`,
`TestMergeAfterASquashAnEditAndARenameHasNoConflict`.
