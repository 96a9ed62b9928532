# Reports of the model test on seeds from 4101000

**Found by** the model test, with 120 steps per seed.

| Seed | Rule | Diagnosis |
|---|---|---|
| 4101128, 4101071 | `copied-unasked` | [Fixed](bug-restore-follows-a-namesake.md) |
| 4101087 | `sidecar-separated` | [Fixed](bug-abort-keeps-relocated-files.md) |
| 4101082 | `no-progress` | [Fixed](bug-merge-advice-deleted-conflict.md) |
| 4101133 | `edit-destroyed` | The oracle was wrong. The user ran `git branch -D` on unpushed commits, and a stash kept them reachable until its pop. The edits that only that branch had now count as abandoned. Script: `stash-pop-after-its-branch-was-deleted` |
| 4101113 | `no-advice` | The model was wrong. Git's `CONFLICT (implicit dir rename)` stops a merge without an unmerged path. Script: `stock-merge-of-a-directory-rename-onto-a-file` |
| 4101072 | `carried-unneeded` | [Fixed](bug-sync-undoes-a-merge-choice.md) |
| 4101146 | `carried-unneeded` | Open. A rebuilt carry adds the redirector of an old move, which both branches have since deleted. It is only in the private carry when the run ends |
| 4101056 | `sidecar-separated` | A regression, [fixed](bug-plan-overrides-merged-sidecar.md). Exempting a stopped squash from the check hid it, and was reverted |
| 4101067 | `sidecar-separated` | A submit drops a carry below a rescued merge and repeats that merge. The plan moves the texture, and its sidecar stays at both paths |
| 4101055 | `edit-lost` | The user chose a forced push whose advice named the file. The rescue had not restored the rebased branch's pushed edit, probably because a change of attributes had taken it off the chain. The rescue branch has the user's version |
| 4101017, 4101007 | `harmless-refused` | The user's delete or move on `release` is refused as work from another branch. The check probably matches a carry of that delete on a local branch of another scope |
| 4101032 | `crash` | `git cat-file` exited, and the next request got a broken pipe. Three replays passed |
| 4101042 | `question-unneeded` | The model was wrong. A switch kept the staged result of `git merge --squash`, so the index had another commit's tree, as after an interrupted pull. The model now confirms in that state only. Script: `submit-after-a-switch-with-a-staged-squash` |
| 4101111, 4101063, 4101124 | `question-unneeded` | Pass since [the check was narrowed](bug-staged-changes-taken-for-a-switch.md) |
