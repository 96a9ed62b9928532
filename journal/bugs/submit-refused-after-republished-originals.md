# A submit was refused long after its rebase was pushed

**Found by** the model test, seed 3100485 (`harmless-refused`). A user rebased and pushed with force. Another user merged the originals and pushed them again.
The first user's next submit reported rewritten commits and asked for a merge.

**Cause.** `FindDroppedCommits` found the rebase in the branch's reflog and the originals on the server, and did not check whether the rebase had been pushed in between.

**Fix.** It ignores a rewrite, and all earlier ones, if the remote-tracking ref has had its result without the originals, and the server's tip still has that result.
A later rewrite is still found. A reset to an ancestor is still questioned, because the ref also had that commit before the originals.

**Tests.** `TestSubmitAcceptsWorkAfterTheOriginalsOfAPushedRebaseWereMergedAgain`, and the model's script `submit-after-rebased-commits-were-published-again`.
