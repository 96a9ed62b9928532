# The model test's reports of loss

Found by long runs of the model test ([model-test.md](../model-test.md)). Each seed was run with the programs on which it failed, or with
ca1eb86 where that commit no longer exists. Its steps were then replayed with the current programs.

## Faults of the product

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 230109 | In a conflict the merge driver keeps our version. Git checks only the working files that a result changes, so an uncommitted edit stayed, `git add` made it the resolution, and the server took it for the holder's edit of the head | The driver returns their version if the working file is modified, so Git refuses the merge, as it does for text. It hashes each conflicting file for that | `TestPullDoesNotLeaveAnUncommittedEditInAConflict` |
| 251831 | Git rebases a move that the base has as a squash, and deletes a new file at its source. The refusal advised a lock, which published the delete | A push that rewrites its branch's move may not delete a later file at the source. A user who means to must push the rebase first | `stock-rebase-of-a-squashed-move-over-a-new-file`, and a scenario |
| 260308 | A conflict of lockable text has no markers, and relies on the push check. An admin made the file `-lockable` between the commit and the submit | Until the trunk changes such a file, a merge that keeps a version without its last link is a discard | `conflict-committed-before-text-becomes-mergeable` |

What these leave: Git's own binary merge also keeps our version, so the first fault remains for a file without `merge=lfs` and for a binary
file in a clone without `git causal setup`. The third remains once the trunk has changed the mergeable file.

## Fixed or corrected earlier

| Seed | Cause | Evidence |
|---|---|---|
| 130006 | The server's rebase turned a carry into a create above a delete | By its log, the case of `submit-of-a-carry-of-a-deleted-file`, which fails alike on 5ae83a8 |
| 130030 | A rescue left a stale edit that Git had moved to a renamed directory | By its log, the case of `rescue-of-an-edit-that-a-merge-renamed`, which fails alike on 5ae83a8 |
| 170176 | Real: one scope moved an asset with new bytes and deleted it. The other moved it twice, around a retracted move back. `git causal merge` kept the moved file without a question, which dropped that edit and the delete | Fails at step 106 with the test and programs of 697aad8. On fa4ad17 the same steps pass, because that merge asks for a side. The change that fixed it is not identified; six short scripts written by hand pass on 697aad8 |
| 120403 | False: a rescue in one worktree withdrew the consent to a delete in another | Reduces to exactly `delete-beside-a-rescue-in-another-worktree` |
| 130109 | False in the same way: the user had run `restore --overwrite` | Passes with the programs of 5ae83a8 and a later oracle |
| 130044 | False: the user had put the file back with `restore --overwrite`, and the oracle did not publish that consent | Passes with the programs of 5ae83a8 and a later oracle |
| 9100 | False: a move was retracted and pushed again under its locks. An unpushed revert of the void move reverts nothing | Reduced to 8 steps; `recordRecoveredVersions` covers it |
| Move walk 11001688 | See [moves.md](../moves.md) | Passes |

## False reports corrected now

| Seed | What the user had chosen | Script |
|---|---|---|
| 270847 | A delete. A rescue pulled someone's copy of the asset, which the oracle took for the deleted file | `delete-beside-a-rescue-that-brings-a-copy` |
| 280037 | To merge, under the locks, another scope's live copy of an edit that is void here. The push names the retract | `stock-merge-of-another-scopes-copy-of-a-retracted-edit` |
| 280046 | A copy beside its original. The branch gained no edit, so the consent was never published | `squash-of-a-chosen-copy-of-a-deleted-file` |
| 280144 | To retract a delete that came from another scope. The missing edit is one that its author had deleted there | `merge-of-a-retracted-delete-from-another-scope` |

## Open

- 280206: an offline `git switch` in a partial clone removes files and then fails. The user's `git add --all` commits those deletes. The commit
  cannot be told from a deliberate one, and the file stays in the branch's history. It is in `test/model/testdata/open`.
- 280198 is not explained. It passes on ca1eb86 and on 697aad8. The commit on which it failed no longer exists, and its steps are not in the repository.
  Steps depend on the programs' earlier answers, so the seed alone need not reproduce them.
  With 120 steps it also passes on 3b1b894, and with the test of ca1eb86 against the programs of 697aad8. The test of 697aad8 against the programs of
  ca1eb86 stops at step 16, where the old test does not release the lock for which `lock --wait` rightly waits. No run reports `undo-lost`.

## Wrong guesses

- The steps of 230109 passed with the current programs before the fix. Other advice had changed the run after the faulty merge. Only a direct test showed that the fault remained.
- 280206 looked like a file lost by the correction of a merge, which ran just before. The failed switch was 34 steps earlier.
- Short scripts written by hand for 280046 and 280206 did not fail, so both keep their generated steps.

**A fault of the merge driver's fix,** found by a model tester of the client. It assumed that Git protects the working file whenever the result differs from ours. In `stash pop` ours is the index,
and in `switch --merge` theirs is the working file, so a staged save was replaced and a stale edit stayed on disk. The driver now checks both sides: `test/artist/dirtymerge_test.go`.
