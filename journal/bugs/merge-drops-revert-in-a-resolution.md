# A merge dropped a revert that was the resolution of a conflict

**Found by** a model tester of sidecars, with a fuzzer.

**Symptom.** A change reached another branch by a squash or a carry. Its own branch then undid it while resolving a conflict, and
`git causal merge` brought it back. So it did if the reverting side's changes overlapped the other side's.

**Cause.** A revert was found by applying one side's commits in order. That series omits merge commits, and does not apply if one step conflicts.

**Fix.** If the series shows nothing, `removeUndoneChange` looks for a change of that side that its final version lacks and Git's result has.
That does not depend on the shape of the history. The file then conflicts.

**Rejected.** A series along first parents misses a revert on another path, and starts before the merge base if the side has merged the other.

**Cost.** Two to six processes for each of the last 50 changes of a text file that both sides changed, if its series is incomplete or conflicts.
As before, a change that one side made and undid conflicts with an independent equal one.

**Still open.** Of 120 seeds of the fuzzer, ten failed before this fix and those for [moves](merge-drops-revert-after-squash-across-move.md) and
[carries](carry-drops-revert-of-a-squash.md), and three fail now:

- In two, only a third branch has the revert as a commit, and a carry brought its net result, which is no change. Neither side's history shows it, so a fix needs the sidecar of each link in between.
  `TestKnownIssueMergeDropsARevertThatOnlyAThirdBranchHasAsACommit`.
- In one, the squash was merged by line, so the sides share no version, and the other side has changed the next line. `git merge-file` takes both lines for one hunk.
  Counting lines instead was rejected, because sidecars and code repeat lines. `TestKnownIssueMergeDropsARevertOfALineMergedSquashNextToAnotherChange`.

**Tests.** `TestRevertOfASquashedChangeInTheResolutionOfAConflictConflicts`, `TestRevertOfASquashedChangeConflictsIfOtherChangesOverlap`,
`TestMergeAfterASquashHasNoConflictIfAResolutionKeptTheChange`.
