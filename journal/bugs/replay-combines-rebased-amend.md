# A replay combined a commit with its rebased amend

**Found by** a model, as a remainder of [the amend across a partition](amend-of-provisional-submit.md).

**Symptom.** One side of a partition had a commit, and the other its amend on another parent. The replay merged them, so the removed change stayed.

**Cause.** Versions of a commit were recognized by their parent.

**Fix.** `refuseRebasedAmends` also matches author, author time and subject among the commits that only the branch has. The push diverges,
unless a rebase of its commit onto that version's parent gives that version's tree. Equal blobs would be too strict, since a rebase can merge lines.

**Cost.** A replay reads each commit that the branch has gained, once for the whole journal, and walks them once more for each push.

**Limits.** An amend that is both rebased and given another subject is not recognized. Nor is one of several pushed commits that share all three fields.

**Tests.** `TestReplayDoesNotCombineACommitWithItsProvisionalRebasedAmend`, `TestReplayDoesNotCombineACommitWithAnAmendRebasedOntoTheMajority`
and `TestReplayLandsCommitsThatWereOnlyRebasedInAnotherOffice`.
