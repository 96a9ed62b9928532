# `recover --discard-absent` took a fast-forwarded and deleted branch off the trunk without naming it

**Found by** a model tester of the core.

**Symptom.** After the last served tip, `main` was fast-forwarded to `feature`, `feature` was deleted, and a push to `main` was lost. `main` went back to
before the fast-forward. The survivor had the commits, but no ref and no output line named them.

**Cause.** [The list of deleted branches](discard-omits-merged-branch.md) began at the first lost push, whereas a rewind also undoes the stored pushes before it.

**Fix.** It also has an earlier deletion whose tip descends from the new tip of a rewound branch of its scope.

**Cost.** The state does not record a fast-forward, so a branch that started at that tip and was abandoned is listed too.
`TestDiscardReportsADeletedBranchThatALostCommitHadMerged` had such a branch as its unlisted one, which now starts before the served tip.

**What remains.** Stored commits that a rewind takes off a branch are not named if an existing branch, or the old tip of a forced update, has them
(`TestKnownIssueDiscardDoesNotNameRewoundCommitsThatAnotherBranchHas`).

**Test.** `TestDiscardReportsABranchThatWasFastForwardedAndDeletedBeforeTheLostPush`.
