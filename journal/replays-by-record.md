# Replays decide by recorded pushers and ancestry

## The problem

A cut-off replica rebased a submit onto its office's tip. The copy existed only in that replica's journal, so no other replica could
relate it to its original. Three guesses covered for that, in about 650 lines:

| Guess | From | What it got wrong |
|---|---|---|
| A commit is the amend of another | Author, author time, subject, equal changes | It missed a reworded and rebased amend (K6), and took two independent commits of one second for an amend |
| A merge has dropped a revert | The subject of `git pull`, equal diffs | It missed a reworded merge and an original on a branch (K11), and diverged the merge of a local cherry-pick |
| The user wants a commit that the office's tip already has | Reflog times | Without reflogs, `submit` reported success for commits that then diverged (K13) |

## The rules

1. A provisional submit is the same merge as any other, so a pull knows the submitted commit and keeps its revert.
2. The state has the pusher of each new commit. A replay diverges if one user, or an unknown one, has changed a path on both sides.
3. Only the commits that descend from a diverged push are copied. A push with such a copy beside its unaccepted original is refused.
4. An empty submit is refused if an unconfirmed commit is the user's, or is also on another remote-tracking ref.

## Options

| Question | Option | Why not, or why |
|---|---|---|
| Where the pusher is stored | In the commit's membership | No further key, but a commit that enters a second scope would get the wrong user |
| | Its own record (chosen) | One more write per new commit. Imports, and pushes of over 20,000 commits, write none, so their pusher is unknown |
| When a replay diverges | Whenever one user has pushed on both sides | It catches an amend that shares no path with its original. But that history is also the one of a user with two clones and unrelated work |
| | By common paths (chosen) | An amend that shares no path lands beside its original, as in a merge by Git. `git causal submit` stops before it sends one |
| A push with a merge on a diverged push | Copy its net diff as one commit | The former rule. It lost the messages, and copied a submit that did not need the diverged push at all |
| | Merge what does not descend from that push, and copy the rest (chosen) | A submit keeps its id. A merge among the rest is left out only if the server's own merge of its parents has the same tree |
| A later push reverts a change that another office made too | Look ahead in the journal | The former rule, which compared contents. It is deleted: each push now merges as if its user had pulled in between, so the revert wins |

## What needed care

- A replay's own line merge differs from both parents. Recorded as its user's, it would make that user's next push to the file diverge. It is recorded as nobody's.
- A submit that is repeated at a second replica now has two merges, with two merge bases: the old tip and the submitted commit. The replay merges the bases first, as Git does.
- The cure of rule 3 must not cherry-pick another user's diverged commit, so diverged commits get a pusher too.
- A wrong guess: that a repeated provisional submit needs no record. Its reply named the commit instead of the merge. It now finds the merge in the journal, and the replay records it.

Entries of earlier releases list the originals of a rebased submit. Their replay still records those copies, which rule 3 then covers.
If such a submit also landed through another replica, it now diverges instead of being skipped.

The cost of the pusher record, and of rule 2 in a long replay, was not measured.

## Tests

| Row | Test |
|---|---|
| K6 | `TestReplayDoesNotCombineACommitWithItsAmendFromAnotherOffice`, `TestReplayDivergesIfACommitOfAnUnknownPusherChangesItsFile`, `TestReplayLandsOneUsersChangesOfDifferentFilesInTwoOffices` |
| K11 | `TestRevertOfAProvisionalSubmitSurvivesAPullAndAPushToAnotherReplica` |
| K13 | `TestSubmitOfOtherUsersCommitsIsRefusedWhileOnlyAProvisionalPushHasThem` |
| Rule 3 | `TestReplayCopiesOnlyTheCommitsThatDescendFromADivergedPush`, `TestPushOfACopyWithItsOriginalIsRefusedAndItsCureKeepsARevert` |
| Earlier releases | `TestReplayOfASubmitThatAReleaseRebasedRecordsItsCopy`, `TestPushOfAnOriginalWithTheCopyThatAReleaseMadeIsRefusedUntilItIsCured` |
