# `submit` acknowledged a revert of text and dropped it

**Found by** a model tester who compared this release with eb6fd39c.

**Symptom.** A colleague cherry-picked a commit to `main`, its author undid part of it and submitted. The output was "Submitted", and both `main` and her clone had the change again.

**Cause.** The server refuses that overlap, and the client then merged three ways. A change and its revert are no change for such a merge.

**Fix.** After that merge, the client redoes each change that the submitted commits undo, and applies the revert to the result. If that changes the result, it pushes nothing.
It prints both choices; the first cherry-picks a commit with just the revert.

**Failed.** The first fix also refused whenever the revert conflicted, so a colleague's unrelated line at the same position stopped a clean merge. A model tester found that,
and a dropped revert in a renamed file. The second required most of the added lines after a conflict, and the next tester lost a revert once a colleague had edited one of two lines.
Now one added line with a letter or a digit suffices, or lacking most of the removed ones. Renames are followed.

**Rejected.** Applying the revert unasked: the colleague may have made the same change independently. Comparing whole files with the merge base: that misses the revert of one line, and refuses an edit of other lines.

**Cost.** Up to two runs of `git merge-file` for each commit that changes a file which both sides have changed, and only if the client merges.

**Tests.** `TestSubmitDropsNoRevertOfAPickedChangeThatAColleagueHasPartlyEdited`, `TestSubmitDropsNoRevertOfAChangeThatAnotherUserHasPicked`, `TestSubmitMergesARevertBesideAnEditOfOtherLines`.
The oracle of `TestRandomSubmitsLeaveTheContentThatUsersSent` required the dropped revert, as Git's result. It now forbids it, and allows this refusal.
