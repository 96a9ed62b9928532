# An amend of a provisionally rebased submit kept what it removed

**Found by** a model, as a remainder of [SUB11](bug-sub11-pull-or-amend-after-rebased-submit.md).

**Symptom.** A cut-off replica rebased a stock submit. The submit of its amend was accepted, and the removed file stayed.

**Cause.** Only a submit with a majority recorded the authorship of its commits. The copy has other parents, so the branch does not show it.

**Fix.** The journal entry has the authorships. Later provisional submits read them there, and the replay writes them to the state.

**Cost.** About 120 bytes of journal per rebased commit. Entries of earlier releases have none.

**Test.** `TestAmendOfAProvisionallyRebasedSubmitLandsByTheAdvice`.

**Still open.** If the two versions are submitted on different sides of a partition, the replay combines them:
`TestKnownIssueStockSubmitOfAnAmendInAnotherOfficeKeepsTheProvisionalOriginal`. A check in the replay was rejected by reading. A
fast-forward leaves no record, so each entry would read every commit that the branch has gained during the partition.
