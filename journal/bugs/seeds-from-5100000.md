# Reports of the model test on seeds from 5100000

**Found by** the model test on 98ae177. Seeds from 5100000 have 30 steps, and those from 5101000 have 120. Each script breaks the same rule with the programs of 3b1b894.

| Seed | Rule | Diagnosis |
|---|---|---|
| 5100093 | `edit-destroyed` | [Fixed](rescue-loses-edit-in-a-rename-collision.md) |
| 5101035 | `edit-lost` | [Fixed](submit-publishes-carry-over-rebased-edit.md) |
| 5101034 | `undo-lost` | [Fixed](merge-revives-asset-deleted-from-a-reused-path.md) |
| 5101009, 5101066 | `copied-unasked` | [Fixed](merge-correction-copies-a-moved-file.md) |
| 5100253 | `copied-unasked` | [Fixed](restore-of-a-relocated-incoming-file.md) |
| 5101048, 5101095 | `sidecar-separated` | [Fixed](status-advises-a-lock-on-an-absent-sidecar.md) |

Earlier samples: 2 failures in these 500 runs of 30 steps and 6 in these 150 of 120; 13 failures in 2,000 runs of 30 steps and 34 in 512 of 120 shortly before ca1eb86; 1 in 261 and 4 in 56 on fa4ad17; 1 in 500 of 30 steps on 3b1b894; and 21 in 150 of 120 on bd8f6af.
