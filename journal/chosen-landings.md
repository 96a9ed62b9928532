# An unlanded edit reaches a trunk only by choice

## Problem

An edit that a trunk contains cannot be retracted. At eb6fd39c only the client kept a colleague's unfinished edit off the trunk, by
searching its carry records, reflogs, commit subjects, author dates and other branches' content. A stock push had no guard, and any
other way to get the bytes into a commit, such as an interrupted switch, passed. The same guesses refused harmless work: 2 of 60 new
model seeds failed that way. A second set of guesses compared uncommitted files with 2,000 commits, and its advice could delete a file.

## Options

Compared by argument, except where a count is given.

| Question | Option | Verdict |
|---|---|---|
| How does the server find the carried links? | Diff each gained commit, and each merge against every parent | Repeats the diffs of all accepted commits of a branch at each landing |
| | Only heads in the update's diff, as `chain/landed.go` does | Misses a link below the head, and a carried revert, which changes no bytes |
| | Compare each file's position at the old and the new tip | Chosen. No commit lowers a position, so the highest gained link decides. The files come from the update's own diff and the gained commits' `Reuses` |
| What is a later edit? | Any gained edit of the group | An earlier edit of an asset would land a later stray sidecar |
| | One whose revision is at the carried link | Chosen. It needs no clock. Stored moves connect files too, since an edit at a new path needs the old path's delete |
| When does the client ask which files need `land`? | Before each submit | One more round trip for the usual submit, which needs no option |
| | After a refusal | Chosen. A submit that needs the option is sent twice, unless it has `--land` without paths |
| How is a `git causal merge` recorded? | The versions that it brought | They would still count after a reset |
| | Its source tip, which counts while the submit descends from it | Chosen. A squash names the tip in a trailer, which survives a conflict and a rebase |
| How does an author learn of a replaced edit? | Compare each of their branches with the chains | A later edit and a discard look the same |
| | The push records it, and the list of their locks returns it | Chosen. Commands send that request anyway |

For a merge of a branch with 10 or 1,000 new assets, the check adds 0 reads of records, changes and files
(`TestLandingCheckOfAMergeReadsNothingPerFile`). It reads each gained commit and its `Reuses`. Its time was not measured.

## What is withdrawn

- A stock squash or cherry-pick of another user's unlanded edit always asks, even if it came from that user's branch.
- The pusher's own unlanded edit lands from any commit that `lock --sync` did not make.
- A carry that is squashed into another scope is an edit there, which that scope's lock permits.
- After an interrupted stock switch, `submit -m` asks only about missing files. It commits replaced or truncated text, and held assets, as Git does.
  The question about missing files rests on no record, and stays because it is the same for every unstaged delete.

## Wrong guesses

- **The rescue that the refusal advises always works.** After a fast-forward to a pushed carry it changed nothing. It now falls back to a squash.
- **`--ours` on a carried file changes nothing.** The submit withheld the carry and repeated the merge, which then took the other side. The merge now
  records the choice in a `Causal-Keep` trailer. For a stock merge, `status` and `submit` both advise `--land`.

## Tests

The server's rule is in `chain/scenario/scripts/landings.txtar`. The model test's rule `landed-unchosen` examines each gained commit instead of positions.

| Row | Test |
|---|---|
| K5 | `TestInterruptedSwitchPublishesNoAssetOfAnotherBranch` |
| K20 | `TestStockPushWithoutSetupPublishesNoCarry` |
| K21 | `TestSquashedCarryIsRefusedAfterItsLockWasReleased` |
| K60 | `TestVersionsOfAnotherCommitNeedNoConfirmation` |
| K62 | `TestStockSquashAsksOnlyAboutAnotherUsersEdits` |
| K67 | `TestDeleteInAnotherScopeIsNoCarryOfATakenDelete` |
| K74 | `TestSidecarThatAnotherBranchHasAtTheNewPathIsTheUsersMove`, `TestFilesOfAKilledWriteAreNotSubmitted` |
| N3 | `TestAnotherUsersVersionInTheWorkingTreeIsNotPublished` |
| N5 | `TestMergeNamesTheUnlandedEditThatItReplacesAndItsAuthorIsTold`, `TestMergeThatKeepsACarriedVersionLands`, `TestStatusAndSubmitAgreeOnAStockMergeThatKeepsACarriedVersion` |

Model seeds 8300012 and 8300054 pass at 120 steps. The first needed a correction of the oracle, which did not count "keep both files"
as consent if the original arrived in a later merge. Of 21 new seeds of 60 or 80 steps, none broke `landed-unchosen` or refused harmless work.
Three failed in a rescue or restore of moved assets on an ordinary branch: 9500011, 9500019 and 9500024, at 80 steps.
