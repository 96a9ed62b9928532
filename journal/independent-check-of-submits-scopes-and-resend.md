# An independent check of submits, scopes and resend

A tester who wrote none of this code drove real `causald`, `git`, `git lfs` and `git causal` through 17 scripted scenarios, with the defaults of a new repository.

## Finds that are fixed

| Find | Rule now | Test |
|---|---|---|
| A submit at a cut-off replica gives the clone its colleagues' provisional commits. After one of those diverged, the next submit reported a conflict in a file that its user had never changed, and the advised merge published the diverged push | A push is refused if it has an unaccepted commit whose recorded pusher is another user. The cure is that of a copy beside its original. `-o land` chooses it | `TestPushOfAnotherUsersDivergedCommitIsRefusedAndItsCureOmitsIt`, `TestDiscardedDivergedCommitIsPublishedOnlyByChoice` |
| One `git causal status` on a build machine ran setup, which set `lfs.skipdownloaderrors`. From then on a failed download made `git pull` exit with 0 | A full clone has that setting only from a transfer without a majority until the next one with a majority | `TestPullOfAFullCloneFailsIfADownloadDoes`, `TestPullOfAFullCloneAllowsPlaceholdersOnlyWithoutAMajority` |
| `status` said nothing of a placeholder unless it was named or locked, and `download` exited with 0 while one remained | `status`, and the first fetch after a partition, name them. `download` fails | `TestStatusNamesAPlaceholderAndDownloadFailsWhileItRemains` |
| Setup at first use undid `git lfs install --skip-smudge`, a global one too | It keeps that filter. `lock` and `download` override it | `TestFirstCommandKeepsAFilterThatSkipsDownloads` |
| Three of four concurrent first commands failed in setup. A setup that failed after it had written `causal.replica` was never repeated | One lock, and a marker file until a setup succeeds | `TestConcurrentFirstCommandsRunOneSetup`, `TestFirstSetupThatFailsHalfwayIsRepeatedByTheNextCommand` |
| `resend` published a commit that a colleague's forced push had replaced, although the clone had fetched the replacement | A push is not repeated if the clone knows a missing tip of its branch that has diverged from it | `TestResendRepeatsNoPushThatAFetchedForcedUpdateHasReplaced` |
| A second `resend` said that no push was recorded of commits whose push the first had left unrepeated | It calls them unpushed work | Wording only |

The check of diverged commits exempts a commit below the caller's own diverged push, whose notice advises that merge, and rescue and private branches, which must take any history.
It reads one more key per new commit. That cost was not measured.

## Options for the placeholders

| Option | Why not, or why |
|---|---|
| Never set `lfs.skipdownloaderrors` in a full clone | A pull in a cut-off office stops halfway |
| Set it only in an explicit setup | A build machine runs that too, for failover |
| Fail the pull from a hook | Git ignores the exit code of `post-merge` |
| Replace the placeholders at the first fetch with a majority | An editor's background fetch would write working files and the index |
| Set it only without a majority (chosen) | A pull in the 2 s before a replica notices a cut fails as in stock Git |

## Finds that remain

| Find | Why | Test |
|---|---|---|
| `git pull` exits with 0 after a failed download in a partial clone, and at a cut-off replica | An offline switch runs no remote helper, so a partial clone needs the setting permanently | `TestKnownIssuePullOfAPartialCloneSucceedsWithAPlaceholder` |
| `resend` repeats a commit that another user's lost forced push had only removed | The clone's remaining tip is one that the restored server has too, so ancestry shows nothing | `TestKnownIssueResendRepeatsAPushThatAnotherUserHasRewound` |

Three messages are imprecise, and lose nothing. The notice of a diverged push says "is not on the branch" after a `submit` has landed it, until its ref is deleted.
`status` calls a text file safe to push although the push will be refused for a copied or diverged commit. A refused stock push ends with a line `exit status 128`.

## What held

- 30 submits from six clones at once, stacked and repeated stock submits, amends, reverts, two submits in one clone, and a submit of 700 files.
- Submits on both sides of a partition, to different lines of one file too.
- Reused, renamed and colliding branch names, across two scopes.
- Restores followed by `resend` in order, in reverse, after new work, and with branches, a scope, a tag and a deletion. Each piece of advice that was followed worked.
- `recover --lost` from a lagging survivor, after which two users' `resend` restored the same commits.
- Clones of the previous release, after an upgrade and after a restore.
- A save over a placeholder was refused, and so was a copy of a placeholder whose object the server lacks.
- The README's walkthrough, as printed.

`recover --discard-absent` was not tried.
