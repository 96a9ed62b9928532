# SUB1: a submit that undid part of a landed commit was discarded

**Found by** two model testers, of the chain rule and of recorded histories.

**Symptom.** Commit A changed two files and reached the branch as a cherry-pick. B put one file back. The submit of both was
acknowledged and added nothing; `git causal` then unlocked the file and dropped B.

**Cause.** A series counted as landed if the tip had its net diff, which lacks a path that is changed and restored.

**Fix.** The five rules under "Submits" in `docs/architecture.md`. The server applies every commit that has no recorded copy, and
refuses even an identical overlap. `git causal` then rebuilds the submit. Where it must merge, as for a commit that a review
branch has, it merges a file that several commits change one commit at a time (`mergeRepeatedChanges`). Git's own merge would lose
B again.

**Cost.** A stock submit of a change that the branch already has needs a pull first, and `git causal` needs a fetch and a second
push. Each rebased commit has three records in the state instead of one, and is diffed once more.

**Test.** `TestRevertOfACherryPickedFileLands` follows the advice and compares bytes.
`TestRandomSubmitsLeaveTheContentThatUsersSent` failed for 7 of its 8 seeds on 697aad8.

**Failed attempts and wrong guesses.** The client first kept Git's result wherever the merge by commits conflicted. One of 100 seeds
then failed: a user had changed and restored a file that the branch deleted. That was the oracle's mistake, as nothing was lost. But the
same path hid a real conflict, if the branch had taken the intermediate version and edited it further. `addHiddenConflicts` reports that one.
