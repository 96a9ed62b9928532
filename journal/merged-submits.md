# A submit lands as a merge, and text merges as in Git

## The problem

A submit that did not fast-forward was rebased on the server. The submitter kept the originals, so every later submit, pull, merge and
replay had to recognize that a commit and its copy were the same work. The server had records for that. The client guessed from author
time, subject and equal content, and the same guesses then served cherry-picks and squashes. Each had inputs that it got wrong: a dropped
revert, two commits of one second taken for an amend, a cherry-pick that changed nothing. A rebase also removed the signature.

## Options

| Option | Result |
|---|---|
| Keep rebasing, and refuse every original | Not built. The client needs copy records per branch, and an original on a pushed branch still undoes a revert |
| Merge, through the existing path for merges | Each took a batch of its own, and on a branch other than a trunk the full check. See "merge before" below |
| Merge, in a shared batch, with a check of only the submit's files | Chosen |

`go test ./internal/server/repo -run '^$' -bench 'Submit$' -benchtime 3x`, three runs of each version in turn, in ms. One replica runs in the process, and
each command of the first two rows waits 80 ms. The machine had a load of 100 to 200 on 32 cores. "Accepted" commits were first pushed to another branch, which made the old server merge them.

| Submits | Rebase before | Merge before (accepted) | Merge now | Merge now (accepted) |
|---|---|---|---|---|
| 32 at once, trunk | 199, 200, 274 | 2,654, 2,694, 2,771 | 209, 256, 263 | 212, 253, 264 |
| 32 at once, other branch | 189, 199, 245 | 2,702, 2,727, 2,812 | 225, 313, 342 | 217, 238, 245 |
| One, after 40,000 newer changes of the trunk | 2, 8, 11 | 2, 3, 11 | 2, 4, 24 | 2, 3, 8 |
| The same on another branch | 5, 7, 33 | 1,367, 2,313, 2,423 | 3, 4, 13 | 2, 2, 13 |

The two changes are independent. The shared batch gives the first two rows: a batch's first quarantine adopts the objects of the others
without copying them. `Push.SubmitMerge` gives the last: a file that the submit neither changes nor links has the content, links and anchors of the old tip, so it is not read.

## What it costs

| | Rebase | Merge |
|---|---|---|
| Bytes in the log per submit, in a batch of 32 | 513 to 533 | 800 to 805 |
| CPU time in the sequencer per submit, one profile of 960 | 0.49 ms | 0.94 ms |
| A fetch of 300 one-file submits, with paths 4 deep in a tree of 10,000 files: objects | 1,800 | 3,131 |
| Its pack, bytes | 119,186 | 240,545 |
| Its time, ms | 270, 306, 318 | 325, 331, 534 |

All 300 submits had the same base, so 299 were merges, which is the worst case. A batch may now have 2 KiB per submit before it counts as bulk.
A fifth of the sequencer's time compares the merge's trees with the second parent's, to find what the pack needs. A seek of only the
changed names would avoid that, and was not built. The `submit` benchmark of a whole cluster was not timed again.

## The client

- If the server refuses an overlap, the client merges instead of rebasing, with the branch's tip as first parent. That fast-forwards, so both paths leave one shape.
- The record of sent commits precedes the push, since a lost reply leaves no other trace. A recorded commit counts only if the server's tip contains it, so an amend of a refused commit is not questioned.
  Git's reflog still finds a rewrite of pulled commits. Both only ever lead to a question.
- A submit still copies the commits above a withheld carry. If uncommitted files block the update, the branch moves to those copies, or the next submit would refuse its own originals.
- The merge driver cannot tell a cherry-pick from a revert or a stash, so it conflicts in all three.

## Wrong guesses

- That `merge.directoryRenames=conflict` finds every new file in a renamed directory. Git examines only a directory that directly gains a file, and misses
  a new subdirectory. The client now adds a probe file to each candidate and asks Git about that.
- That the merge could move such a file as Git does. A new path of an asset needs a lock, so the conflict stays at the old path and names the new one.
- That a refusal could name the server's merge. Its advice `git reset COMMIT~` then failed in the clone, so it names the submitted commit.

## What remains

- Git reports nothing for an uncommitted file in a renamed directory, and neither does `git causal`.
- Without setup, a stock submit of an amended commit lands beside the original unless they share a path.
- A submit of 500 files or more that others overtake lands through two merges, so its commit is not the tip's own second parent.

## Tests

| Behaviour | Test |
|---|---|
| K8: a cherry-pick of an asset conflicts | `TestCherryPickOfAnAssetConflictsWithEveryLaterVersion` |
| K14: a reverted squash of text merges as in Git | `TestMergeOfARevertedSquashOfTextHasTheResultOfGit` |
| K22: a renamed directory | `TestSubmitStopsAtANewAssetInARenamedDirectoryThatHadOneFile`, `TestSubmitRefusesANewFileInAMovedDirectoryUntilAMerge`, `TestUncommittedFileStaysInARenamedDirectoryAsInGit` |
| K68: two commits of one parent and second | `TestSiblingCommitsOfOneSecondLandThroughTheMajorityAndACutOffReplica` |
| N12: signatures | `TestSubmitKeepsItsSignedCommitAsTheSecondParentOfAMerge`, `TestCarriesCopiesAndMergesAreSigned` |
| The record of sent commits | `TestSubmitAsksAboutAnAmendOfACommitWhoseReplyWasLost`, `TestSubmitAcceptsAnAmendOfACommitThatWasRefused` |
| The shared batch | `TestConcurrentSubmitsLandAsMergesInFewCommands` |

The model test no longer requires a merge to keep the revert of squashed text, and allows the stop at a renamed directory. It now requires that a harmless submit leaves its commits as ancestors, and the old tip on the first-parent line.
