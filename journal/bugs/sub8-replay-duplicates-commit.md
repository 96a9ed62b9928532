# SUB8: a replay landed a commit twice

**Found by** two model testers, of objects and of recorded histories.

**Symptom.** One commit of a provisional push was also submitted through another office. The replay merged it in again, and undid
its revert or delete.

**Cause.** The replay looked for a copy only of the push's last commit.

**Fix.** It partitions all commits of the update, and copies the unlanded ones. If they include a merge, the push diverges. The
tree of a linear push's merge is computed one commit at a time. A squash is refused if its net diff would repeat commits that the
branch has.

**Cost.** A push with a merge also diverges if several of its commits change a file that the branch changed.

**Test.** `TestReplayCopiesOnlyTheCommitsThatDidNotLandThroughAnotherReplica` and
`TestRandomReplaysLeaveTheContentThatUsersSentOrDiverge`. Both fail on 697aad8.
