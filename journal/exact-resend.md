# Resend repeats exactly, or publishes nothing

## Problem

`resend` copied the user's lost commits onto the server's tip, and repeated forced pushes, tags and retracts. To choose what to copy it
matched commits by author time and subject, read forced fetches from reflogs, and counted audit entries. Nine known issues came from those
guesses: it published commits that an amend or a forced push had removed, omitted wanted ones, and removed a commit that someone had pushed again.
Each earlier fix (the `bugs/resend-*.md` files) had added one more guess.

## The rule

A push's acknowledgement has its epoch and sequence number, and the clone records them with the old and new tip. A restore or a recovery
records the last kept number of the epoch that it ends, and the refs that it rewound. A lost fast-forward is repeated only as a compare-and-swap on
its old tip. Everything else is left to the user. The decisions are pure functions in `internal/cli/user/plan/resend`.

| Option | Why not, or why |
|---|---|
| Keep copying, with more records of copies | Every rebase, squash or amend by stock Git makes a copy that nothing records |
| Park the exact commits on the server | A partial clone lacks other users' lost blobs. Not built |
| Wait until the recorded old tip is back | One absent colleague, or one push after the restore, blocks everyone behind them. Not built |
| Compare-and-swap, else unpushed work (chosen) | In the original order it restores the same commit ids. In any other order the user's next `submit` gets the ordinary checks |

## What the comparison alone gets wrong

These came from reading the code and the old tests, before the first run.

| Case | Addition |
|---|---|
| The survivor of `recover` applies its whole log. If it led an earlier term, its uncommitted entries have numbers that the majority gave to other writes | A number only proves loss. The clone also asks whether the ref has, or has had, each recorded tip |
| After the restore, someone pushes the lost commit again, and a forced push removes it. The branch is at the old tip, so the compare-and-swap would succeed | The query has `after_sequence`: a removal after the last kept write counts, and an earlier one does not. This replaced the counts of earlier removals and the server's records of undone ones |
| A backup is restored twice. The epoch between the restores is in no list | All writes of an unlisted epoch are lost |
| Records of earlier releases and provisional pushes have no old tip | They are repeated only as a fast-forward whose missing commits are all the user's |

## The one copy that remains

A local branch can have other users' lost commits below the user's. Left there, they would go out with the next `submit`, or fail it for
their blobs. So they are left out, and the user's commits are copied onto the server's tip, locally. A three-way merge drops the revert of an
omitted commit without a conflict, so the command stops if a copied commit changes a path after an omitted one and the server lacks that version.
That also stops for edits of different lines, which the deleted code merged.

## Costs

- A branch whose squash or carry another clone has resent first cannot come back with its earlier versions: no link can precede one on the chain.
  The old code sent a rewritten branch. Now nothing is sent, and the commits stay unpushed.
- A push with a pruned LFS object is not repeated. The advice is to submit the result as one commit.
- If another user's lost forced push had only rewound the branch, the compare-and-swap succeeds and the removed commit returns. That user's `resend`
  lists the forced push only if it runs afterwards.
- `recover --discard-absent` cannot know which stored commits a rewound branch had, since the state has no history of a ref. It names every
  stored tip of the scope that descends from the new tip.

## A lost LFS object

A push trusted the record of an LFS object, so a revert to a version of which every copy was lost was acknowledged. The preparation now
checks recorded objects in the local store, and asks the peers only about absent ones. It refuses only if every member has answered.
`git lfs push --all origin`, the documented cure, fails in a clone without all blobs ("missing object", Git LFS 3.3), also with
`lfs.allowincompletepush`. `git lfs push --object-id` reads no history, and works there.

## Tests

| Row | Test |
|---|---|
| K42 | `TestResentBranchHasTheLostTrunkCommitThatItMergedOrStartedFrom` |
| K43 | `TestResendRepeatsABranchBeforeItsSquash`, `TestResendPublishesNoPartOfABranchWhoseSquashIsBackFirst` |
| K44 | `TestAlternatingResendsRestoreMutuallyDependentCommits` |
| K45 | `TestResendPublishesNoProvisionalCommitWhoseAmendHasLanded` |
| K46 | `TestResendOmitsNoCommitForItsAuthorTime` |
| K47 | `TestResendListsADeletionThatADiscardUndid`, `TestResendListsADiscardedForcedUpdate` |
| K48 | `TestResendPublishesNoRemovedCommitWhoseReplacementIsBack` |
| K49 | `TestDiscardNamesRewoundCommitsThatAnotherBranchHasOrHad` |
| K50 | `TestResendRepeatsAPushThatUndidARemovalInTheBackup` |
| K52 | `TestResendListsALostForcedPushAndRemovesNothing` |
| N19 | `TestSparseCloneUploadsALostObjectWithTheAdvisedCommand` |
| N21 | `TestPushThatMakesALostObjectCurrentIsRefusedUntilItIsUploaded` |
