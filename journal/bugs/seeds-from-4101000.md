# Reports of the model test on seeds from 4101000

**Found by** the model test, with 120 steps per seed.

| Seed | Rule | Diagnosis |
|---|---|---|
| 4101128, 4101071 | `copied-unasked` | [Fixed](restore-follows-a-namesake.md) |
| 4101087 | `sidecar-separated` | [Fixed](abort-keeps-relocated-files.md) |
| 4101082 | `no-progress` | [Fixed](merge-advice-deleted-conflict.md) |
| 4101133 | `edit-destroyed` | The oracle was wrong. The user ran `git branch -D` on unpushed commits, and a stash kept them reachable until its pop. The edits that only that branch had now count as abandoned. Script: `stash-pop-after-its-branch-was-deleted` |
| 4101113 | `no-advice` | The model was wrong. Git's `CONFLICT (implicit dir rename)` stops a merge without an unmerged path. Script: `stock-merge-of-a-directory-rename-onto-a-file` |
| 4101072 | `carried-unneeded` | [Fixed](sync-undoes-a-merge-choice.md) |
| 4101146 | `carried-unneeded` | [Fixed](carry-depends-on-the-order-of-its-files.md) |
| 4101056 | `sidecar-separated` | A regression, [fixed](plan-overrides-merged-sidecar.md). Exempting a stopped squash from the check hid it, and was reverted |
| 4101067 | `sidecar-separated` | [Fixed](dropped-carry-leaves-a-sidecar.md) |
| 4101055 | `edit-lost` | [Open](rescue-squashes-merge-of-pushed-commits.md). Script: `open/forced-push-after-a-rescue-of-an-edit-from-before-locks` |
| 4101017, 4101007 | `harmless-refused` | [Open; a fix was undone](own-delete-taken-for-a-carry.md) |
| 4101032 | `crash` | [The reader now restarts `git cat-file`](object-reader-broken-pipe.md). The cause of that exit is unknown; a signal is likely |
| 4101092 | `forked` | [Fixed](restores-revive-replaced-asset-twice.md) |
| 4101042 | `question-unneeded` | The model was wrong. A switch kept the staged result of `git merge --squash`, so the index had another commit's tree, as after an interrupted pull. The model now confirms in that state only. Script: `submit-after-a-switch-with-a-staged-squash` |
| 4101111, 4101063, 4101124 | `question-unneeded` | Pass since [the check was narrowed](staged-changes-taken-for-a-switch.md) |
