# A squash of a local branch published its unedited carry

**Found by** a model tester of clients.

**Symptom.** After `git merge --squash` of a branch with a carry, `submit` put another user's unfinished edit on the trunk.

**Cause.** The check for a carry inside the user's commits ran only on the branch for which the carry was made.

**Fix.** It runs on every branch of the working copy, and also reads the carries of each local branch on which a lock is held.

**Failed attempt.** With only the carry on the private branch, a later `lock --sync` on another branch ended the check.

**Second bug.** It still did if the squashed branch was deleted too. For a held lock of a deleted branch, the check now reads the
records of that branch's carries: `TestSquashedCarryOfADeletedBranchIsRefusedAfterAnotherCarry`.

**Rejected.** Reading every record would question each restore of a version that was once carried. So the check ends with the lock:
`TestKnownIssueSquashedCarryOfADeletedBranchIsPublishedAfterAStockUnlock`.

**Test.** `TestUneditedCarryReachesTheTrunkOnlyWithLand`, `TestSquashedCarryIsRefusedAfterAnotherCarry`.
