# A branch name keeps its scope, and a lock needs a base revision

## Problem

The client derived an unpushed branch's scope from reflogs: the start point's name, the checkout that preceded it, up to four resets, and
times in whole seconds. It also kept `branch.NAME.causalscope` to notice a reused name. Each repair left a variant, and six known issues
put a lock into the wrong scope or refused a right one. Separately, a stock clone sent no base revision, so one background fetch turned a
refusal into a lock on a stale file. An Unreal plugin fetches every 30 s.

## Decision

| Question | Decided by |
|---|---|
| The scope of a reused name | A record that the deletion writes. Only `-o scope=NAME` or archiving the scope frees the name |
| The scope of an unpushed branch | A pattern, else its upstream, else its fork point; several scopes ask. One function on the server serves locks, `status`, stock unlocks and registrations |
| Whether the working copy is in that scope | The scope must have the lock's base revision |
| Whether the server's branch of that name is the user's | The upstream, the push record, or ancestry: the local branch has a commit that only that branch has |

`workcopy/{branchorigin,commitreset,branchscope}` and most of `artist/{samename,branch}` are gone.

## Options

| Option | Result |
|---|---|
| Branch ids | Not built: a stock request has only a name, and `git branch -c` copies an id |
| A push before each stock lock | Not built: wrong for a second clone. The lock request registers the branch in its own command instead |
| A bound name always joins its old scope | Rejected: a branch from `main` would silently enter a release. It joins only if that scope has its fork point, and asks otherwise |
| Only the upstream and the push record connect two branches | Rejected: it asks after every push that preceded setup or lost its reply. Ancestry of an exclusive commit proves the same |
| Setup at first use without a switch | A test that delays requests in a proxy hung, and about 200 call sites create a clone without setup on purpose. `causal.autosetup=false` is also what a build machine needs |
| `causald` doubles as `git-causal` for `dev` | Rejected: it links the client into the server. Under `go run`, `dev` builds the client; otherwise it is beside `causald` |
| Never set `lfs.url` beside a second remote | Git LFS has no override per remote that outranks `.lfsconfig`. With an `Authorization` header for all hosts, any `.lfsconfig` would then get the token. The override stays only in that case, with a notice |

## Wrong guesses

- Binding names does not cover two offices that create one name in two scopes during a partition, since both creators have it as their
  upstream. The diverged record names the scope, so locks and submits ask while the user has one.
- Setup at first use does not by itself protect an edit that was staged before it. The first setup now marks edits of LFS objects that
  the clone lacks, and merges that gave an asset new content.
- Asking at every cut commit stops ordinary work: after a release is cut, `git switch -c NAME` on `main` asks until `main` moves. So a
  release does not count at its cut commit if the clone has a ref of the parent scope exactly there, and neither a ref of the release nor a tag.

## What remains

- That exception is wrong for a user who branches for the release from its cut commit by id, or as `origin/release~N`, while `main` is still there.
  The command names the scope. A stock push of an unregistered branch does not list the clone's refs, and asks.
- After `-o scope=NAME` has moved a name, a clone that still has the old branch is refused only until it fetches.
- A local branch that is deleted and created again counts as the server's while the push record has that name, for up to 90 days.
- A registration also outlives its local branch. A new one with the same name, upstream and fork point gets its scope without a question.
- A name that was deleted before the upgrade has no record.
- The commits that precede a scope's first tip count for it only while no other scope has them.

## Tests

All are in `test/artist`. The rule's own cases are in `chain/scenario/scripts/scopes.txtar` and `TestScopeOfANewBranch`.

| Row | Test |
|---|---|
| K3 | `TestFirstCommandNoticesAConflictThatAnUncommittedEditResolved` |
| K4 | `TestFirstCommandNoticesAnEarlierSaveOverAPlaceholder`, `TestFirstCommandNoticesAnEarlierSaveOutsideTheSparseCheckout`, `TestSubmitAsksAboutASaveOverAPlaceholderThatWasMovedWithoutGit` |
| K24 | `TestSecondRemoteThatIsAddedAfterAnOverrideGetsItsLFSObjects`, `TestSetupWithASecondRemoteDoesNotOverrideTheLFSURL`, `TestPushURLOfAnotherClusterThatRefusesSetupGetsLFSUploads` |
| K26 | `TestCloneWithoutSetupCannotLockInTheScopeOfAnotherBranchOfTheSameName`, `TestStatusDoesNotUseTheScopeOfAnotherBranchOfTheSameName` |
| K27 | `TestBranchThatIsResetToACommitOfAnotherScopeDoesNotLockInItsOldOne` |
| K28 | `TestBranchOfAnotherScopeCannotTakeTheNameOfADeletedBranch` |
| K29 | `TestNameThatIsCreatedAgainAtACommitOfBothScopesKeepsItsScope` |
| K57, N4 | `TestStockCloneCannotLockAStaleFileAfterAFetch`, `TestCloneFromACutOffReplicaCannotLockAStaleFileWithoutABaseRevision` |
| K59 | `TestStockUnlockWithoutSetupAsksOnAnUnpushedBranchOrADetachedHead`, `TestStockUnlockRefusesAnAmbiguousScope` |
| K72 | `TestPushOptionMovesTheNameOfADeletedBranchToAnotherScope` |
| K87 | `TestStockLockAndUnlockWorkOnAnUnpushedBranchWhoseParentWasDeleted` |
| N11 | `TestAbortReleasesOnlyTheLocksThatTheMergeTook`, `TestStatusAndUnlockNameTheLocksInOtherScopes` |
