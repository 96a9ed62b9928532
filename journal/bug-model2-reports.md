# Reports of the model test on seeds from 4101000

**Found by** the model test, with 120 steps per seed.

| Seed | Rule | Diagnosis |
|---|---|---|
| 4101128, 4101071 | `copied-unasked` | [Fixed](bug-restore-follows-a-namesake.md) |
| 4101087 | `sidecar-separated` | [Fixed](bug-abort-keeps-relocated-files.md) |
| 4101082 | `no-progress` | [Fixed](bug-merge-advice-deleted-conflict.md) |
| 4101133 | `edit-destroyed` | The oracle was wrong. The user ran `git branch -D` on unpushed commits, and a stash kept them reachable until its pop. The edits that only that branch had now count as abandoned. Script: `stash-pop-after-its-branch-was-deleted` |
| 4101113 | `no-advice` | The model was wrong. Git's `CONFLICT (implicit dir rename)` stops a merge without an unmerged path. Script: `stock-merge-of-a-directory-rename-onto-a-file` |
