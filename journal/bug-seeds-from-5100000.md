# Reports of the model test on seeds from 5100000

**Found by** the model test on 98ae177. Seeds from 5100000 have 30 steps, and those from 5101000 have 120. Each script breaks the same rule with the programs of 3b1b894.

All are open. None is reduced or has an expected-failure test, and no fix was tried. The diagnoses are from the logs alone.

| Seed | Rule | Diagnosis |
|---|---|---|
| 5100093 | `edit-destroyed` | Two users move `Art/b.uasset` to the same path, each with a redirector. `git pull --rebase` conflicts at the destination, and `rescue` saves that file. The user's own redirector at the old path ends on no branch |
| 5101035 | `edit-lost` | A branch with an edit from before its file needed locks is rebased. The advised `lock --take` and `restore` leave that edit uncommitted. `merge --theirs` then says that the branch already contains the other side, and the advised `submit --overwrite` publishes the carried version. The pushed edit stays in the history, and the lock is kept |
| 5101034 | `undo-lost` | `main` deletes a texture, and creates another at its path. `release` moves the old one twice. The user resolves the stock merge's modify/delete conflict by keeping the new file, and the old one arrives at its last path, with only a request for its lock |
| 5100253, 5101009, 5101066 | `copied-unasked` | Not diagnosed. `git causal merge` leaves a moved asset at its old path too |
| 5101048, 5101095 | `sidecar-separated` | Not diagnosed. In 5101095, `lock --take` leaves a moved texture without its sidecar |

Earlier samples: 13 failures in 2,000 runs of 30 steps and 34 in 512 of 120 shortly before ca1eb86; 1 in 261 and 4 in 56 on fa4ad17; 1 in 500 of 30 steps on 3b1b894; and 21 in 150 of 120 on bd8f6af.
