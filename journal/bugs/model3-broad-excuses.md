# Excuses of the model tests that could hide a loss

Found by a review of the oracles.

| Excuse | Now |
|---|---|
| A stock merge from another scope could bring back an asset that this scope deleted, if that scope had moved it | Removed. It hid a fault: both parents lack the old path, so the destination passed for a new file. The server now follows it back through the other scope's moves, and refuses the merge as a discard. The cost is a choice, or `-o overwrite` |
| The move walks exempted an asset for good once a holder had restored it at another path | A commit may have one more copy for each restore, and one fewer for each delete in its history |
| A restored sidecar with two GUIDs excused any separation of its asset | It counts as its asset's sidecar only where the restore wrote exactly that content |

Tests: the scenario `move_in_another_scope_does_not_undo_a_delete`, and `stock-merge-of-another-scopes-move-of-a-deleted-file` without its excuse.
