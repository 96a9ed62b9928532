# `resend` does not repeat a deletion that `recover --discard-absent` undid

**Found by** a model developer, by reading. It is open.

**Symptom.** A branch is deleted and created again, and that push is lost. `recover --discard-absent` puts the deleted branch's tip back, and `resend` adds the lost commits to it.

**Cause.** The ref mirror has no sequence numbers. The state is the same if the branch was deleted, pushed again at that tip, and then lost a fast-forward.
Marking the deletion as undone in both cases made `resend` remove another user's surviving push.

**Rejected, not built.** Comparing the branch's creation with the entry that accepted its lost tip covers only a branch with one lost push.

**Test.** `TestKnownIssueResendLeavesTheCommitsOfABranchWhoseDeletionADiscardUndid`.
