# A submit in a cut-off office republished what a forced push had removed

**Found by** a model tester of the client. The forced push preceded the partition, so the replica knew it.

**Cause.** `submit` skipped `refuseRemovedCommits` without a majority, although that check needs only stale reads.

**Fix.** It always runs. Commits that the replica has not accepted on the branch, such as provisional ones, do not count as removed.

**Test.** `TestSubmitInACutOffOfficeDoesNotUndoAForcedPush`.
