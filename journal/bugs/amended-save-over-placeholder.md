# A save over a placeholder passed after an amend and a switch

**Found by** a model tester of clients.

**Symptom.** Save over a placeholder, commit, save again, amend, switch away and back: `submit` replaced the unseen version.

**Cause.** Once the switch had checked that version out, only the first save counted as made without it.

**Fix.** Every content that the path has while the version is unseen is recorded. The record has one more field, which earlier releases ignore.

**Rejected.** Keeping only the newest content loses the edit at a switch to a branch with a third version.

The commit also passed in another worktree, so the check now reads the recorded contents of all worktrees.

`git worktree remove` deleted that worktree's record, so a linked worktree also writes a copy to the common directory. Its name has
the worktree's creation time, because Git reuses the name: `TestSaveOverAPlaceholderIsRefusedAfterItsWorktreeIsRemoved`.

**Test.** `TestAmendedSaveOverAPlaceholderIsRefusedAfterASwitch`, `TestSaveOverAPlaceholderIsRefusedInAnotherWorktree`.
