# A stock merge between scopes brought back an asset whose path had been reused

**Found by** the model test, seed 5101034.

**Symptom.** `main` deleted a texture and created another at its path. `release` moved the old one with new bytes. The user resolved Git's modify/delete conflict by keeping
the new file. The server accepted the merge with only a lock of the destination, so `main` had the deleted texture again.

**Cause.** `findUndoneDelete` followed the other scope's moves only to a path that all parents lack, and looked for the delete only in the head of that path.

**Fix.** `findDeleteBeforeReuse` finds the last link of this scope with a version of the moved asset, and then the delete after it, or the move of another asset over it. If a parent has that delete, and the other scope
did not put the asset back after merging it, the merge is refused as a discard. `git causal merge` then asks for a side.

**Cost.** Such a merge needs a choice, or `-o overwrite`. The check reads the links of a move's source path only if this scope has changed that path at least twice, or moved a file to it.

**Not covered.** If this scope moved the asset instead, and the user keeps both destinations in a stock merge, the push is accepted
(`TestKnownIssueStockMergeKeepsBothDestinationsOfAnAssetWhosePathWasReused`).

**Tests.** The scenarios `move_in_another_scope_does_not_undo_a_delete_at_a_reused_path` and `move_in_another_scope_does_not_undo_a_replacing_move`, three beside them that must be accepted, and the model script
`stock-merge-of-another-scopes-move-from-a-reused-path`.

**Wrong guess.** That the second move mattered. One move fails alike.
