# What a stale replica serves, and what a clone takes from it

## The problems

- A replica applies a push before it has copied its LFS objects. After a cut between the two, `git pull` failed halfway, after 91 s of retries with the defaults of Git LFS.
  For an object of a later push, the batch said "never uploaded" (N6).
- A pull that failed over to a cut-off replica moved the remote-tracking ref back, and `git pull --rebase` dropped the user's acknowledged commit (N20).
- While a replay kept failing, one served provisional tip made the whole reply about missing commits stale, so the clone protected none of its other branches (K12).
  A fetch of such a tip had no warning (K81).

## The served tip

| Option | Why not, or why |
|---|---|
| Always serve the newest complete tip | It rewinds clones that fetched the newer one, and a rebase then drops commits |
| Advertise a tip only once it is complete, with a majority too | Fetches would stop being current, and a lock's base revision relies on that |
| Store the served tips durably | A sync per fetch. After a restart every tip counts as served instead, which only costs placeholders |
| Keep in memory the last served tip of each branch that has moved since, and the commits that the replica acknowledged (chosen) | A listing with a majority costs one pass over those branches |

In a busy office, some client fetches almost every tip at once, so the placeholders of `lfs.skipdownloaderrors` are the main cure there. A full clone has it [only without a majority](independent-check-of-submits-scopes-and-resend.md).
The batch answers 503 for the object itself, because Git LFS retries a failed download but not an error in the batch.

## The remote-tracking ref

| Option | Why not, or why |
|---|---|
| Decide from the helper's probe | A replica takes up to 2 s to notice a cut, and one with a majority can still serve provisional tips |
| Fail the fetch | Reads must continue without a majority |
| Protect only the clone's recorded pushes | A fetched commit is acknowledged too, and a rebase drops it from the local branch just the same |
| Mark stale refs in the listing, and list the clone's own tip unless the stale one descends from it (chosen) | A current listing costs no request and no process. The replica answers for the ancestry, since the clone lacks the listed commit |

The marks are asked for with a `ref-prefix`, which any server accepts. Protocol version 0 has no such argument, so setup overrides a configured version.
`git causal` fetches without the helper. It first tries without force, and forces only a tip that may rewind the ref.

## Wrong guesses

- That no stale tip may rewind a ref. A replica can have recorded a forced update before its cut, and holding the old tip made `submit` bring the removed commits back.
  `git causal` now accepts that rewind. The helper still holds the ref, which is safe, because Git refuses the push that would follow.
- That a submit already worked after such a failover. Its pack omitted the commit that the replica lacked, so it was refused. The refusal now says so, and the client then pushes through Git.
  Changing its code to `missing_object` failed the fault test, whose clients rightly try another replica only after `no_quorum`.

## Tests

| Row | Test |
|---|---|
| N6 | `TestCutOffReplicaServesTheNewestTipWhoseLFSObjectsItHas`, `TestCutOffReplicaKeepsAServedTipAndThePullEndsWithAPlaceholder`, `TestCutOffReplicaKeepsACommitThatItHasAcknowledged`, `TestCutOffReplicaCallsAnObjectThatItLacksUnavailable` |
| N20 | `TestStaleFetchKeepsAcknowledgedCommitsInTheTrackingRefs`, `TestProvisionalTipThatLacksAnAcknowledgedCommitIsMergedOnlyByChoice`, `TestSubmitAtAStaleReplicaKeepsAcknowledgedCommitsInTheTrackingRef` |
| K12 | `TestPullWithRebaseKeepsTheCommitsOfABlockedReplay`, `TestCommitsOfABlockedReplayReturnToACloneWithoutSetupAfterTheReplay` |
| K81 | `TestReplicaAtItsReserveMarksTheTipOfAnUnreplayedPushAsStale` |
