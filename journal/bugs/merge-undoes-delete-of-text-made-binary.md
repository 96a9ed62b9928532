# A merge undid the delete of a text file that a branch had made binary

**Found by** a model tester of plain work.

**Symptom.** The trunk deleted or renamed a text file, and an older branch saved it as UTF-16. The merge added it again without a question.

**Cause.** The branch's edit became link 1, on top of an absent base link, so the chain ordered it after a delete that its author never had.

**Fix.** `isRemovedAsText`: if the merge base has the file as text outside the chain, the user chooses.

**Regression.** It also asked if that side had squashed the delete and created the file again. `TestMergeAfterASquashAcceptsTheTrunksLaterChanges` covers that.

**Test.** `TestMergeAsksAboutATextFileThatOneSideDeletedAndTheOtherMadeBinary`.
