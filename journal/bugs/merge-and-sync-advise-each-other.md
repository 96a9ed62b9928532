# A merge and a sync advised each other

**Found by** the model test (`no-progress`). A rebased branch had an unpushed move of a file that the trunk had deleted since.

**Cause.** `git causal merge` of the user's own branch needed that file's lock, whose refusal advises a sync. The sync would have advised the rescue,
but it first refuses a rewritten branch, and advises the merge.

**Fix.** If such a merge is refused a lock because the file is behind, it runs the sync's check for unpushed edits itself, and advises `rescue`.

**Test.** The model's script `rebased-move-of-a-file-that-the-trunk-deleted`.

**Rejected.** Running that check first in the sync would advise a rescue for the copies of pushed edits too, which the merge resolves.
