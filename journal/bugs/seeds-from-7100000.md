# Reports of the model test on seeds from 7100000

**Found by** the model test on c5873c52. Seeds from 7100000 have 30 steps, and those from 7101000 have 120. Each open one has a reduced script. No fix was tried, and the causes are from reading the code.

| Seed | Rule | Diagnosis | Details |
|---|---|---|---|
| 7100116 | `harmless-refused` | Open, also at `5dbbac8`. A sidecar conflicts in a merge after the carry of its asset's delete was reverted | [Journal](sidecar-conflicts-after-a-reverted-carry-of-a-delete.md) |
| 7100130 | `harness` | `git-causal` got SIGKILL during setup, from an unknown sender. The seed passed in one rerun | |
| 7100152 | `harmless-refused` | The same as 7100116 | [Journal](sidecar-conflicts-after-a-reverted-carry-of-a-delete.md) |
| 7101011 | `sidecar-separated` | Open, also at `5dbbac8`. `status` takes the sidecar of an unstaged move for the leftover of a switch, and its first advice deletes it | [Journal](status-advises-removing-a-moved-sidecar.md) |
| 7101045 | `no-progress` | Open, also at `5dbbac8`. `rescue` advises a merge of a branch that was deleted on the server | [Journal](rescue-advises-a-merge-of-a-deleted-branch.md) |
| 7101077 | `no-advice` | An error in the model, fixed: stock Git stops at a directory rename split without an unmerged path | [Journal](model-rejects-a-directory-rename-split.md) |
| 7101092 | `copied-unasked` | `lock --sync` restores the source of a retracted move whose destination was published again | [Journal](../compound-moves.md) |
| 7101107 | `copied-unasked` | `lock --sync` takes a squash's redirector and destination, but not its delete of the trunk's destination | [Journal](../compound-moves.md) |
| 7101122 | `sidecar-separated` | Open, also at `5dbbac8`. After a move over another asset is retracted, a carry leaves the moved GUID at both paths | [Journal](carry-keeps-guid-of-a-retracted-move-over-an-asset.md) |
| 7101142 | `crash` | `git lfs lock` ended by a signal, from an unknown sender. Its 115 steps passed in one replay | |

The two signals came while other fault scripts ran on the machine, where process ids wrap quickly. That is the likely source, but it was not shown.

A sample of 200 seeds of 30 steps from 6100000, on 517d45d2, had four failures, all fixed. Two were a new check that took the move of a directory's only file for a move of the directory.
