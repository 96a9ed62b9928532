# An amend of a provisionally rebased submit kept what it removed

**Found by** a model, as a remainder of [SUB11](sub11-pull-or-amend-after-rebased-submit.md).

**Symptom.** A cut-off replica rebased a stock submit. The submit of its amend was accepted, and the removed file stayed.

**Cause.** Only a submit with a majority recorded the authorship of its commits. The copy has other parents, so the branch does not show it.

**Fix.** The journal entry has the authorships. Later provisional submits read them there, and the replay writes them to the state.

**Cost.** About 120 bytes of journal per rebased commit. Entries of earlier releases have none.

**Test.** `TestAmendOfAProvisionallyRebasedSubmitLandsByTheAdvice`.

## The two versions on different sides of a partition

**Symptom.** The replay merged a commit with its amend, so the branch kept what the amend removed.

**Fix.** `refuseAmendedCommits` makes the replay diverge if the branch has another version of an unlanded commit with other changes. The notice says
which is newer. A rebased version is found by its authorship record, and one that landed as itself among the children of the original parent, which the entry now has.

**Cost.** The replay walks the commit graph from the tip to that parent. This was first rejected by reading, as a read of every commit that the branch
has gained. It needs only their parents, which the merge's search for a base visits too.

**Limits.** A version that was also rebased in the clone needed [a further fix](replay-combines-rebased-amend.md). An amend within the second of the commit is not recognized.

**Test.** `TestReplayDoesNotCombineACommitWithItsAmendFromAnotherOffice` and `TestReplayLandsACommitThatAnotherOfficeHasWithAnotherMessage`.

**A fault of the first fix.** A push that had merged the two versions on purpose diverged too (`TestReplayLandsAMergeOfACommitWithItsAmend`).

**Wrong guess.** The test first expected the notice from a fetch. A fetch that needs no pack has no channel for it.

## An amend of the rebased copy

**Found by** a model tester of the client. `git causal submit` moves the branch to the replica's rebased copy, so the amend has that copy's parent. The replay merged the two.

**Cause.** Versions were searched only with the submitted parent.

**Fix.** The search uses the stored commit's parent too. The notice told the user to delete the ref but printed only a merge, and now starts with that command.

**Test.** `TestReplayDoesNotCombineARebasedSubmitWithTheAmendOfItsCopy`.
