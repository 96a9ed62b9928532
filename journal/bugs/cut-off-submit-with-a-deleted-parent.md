# A cut-off submit was refused if the branch's parent had been deleted

**Found by** a model tester of the client. A regression of [the scope check](provisional-branch-joins-wrong-scope.md).

**Cause.** A parent that the replica had deleted counted as one that it had never seen.

**Fix.** The submit asks whether that branch once had the clone's tip of it. If so, it chooses the scope as a connected submit does.

**Rejected by reading.** Accepting if a trunk contains the parent's tip: that also holds for a release that another office has just cut from main.

**Test.** `TestCutOffReplicaTakesASubmitOfABranchWhoseParentWasDeleted`.
