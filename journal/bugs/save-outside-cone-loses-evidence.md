# A pull, stash or download hid a save outside the cone

**Found by** a model tester of clients. A new file at the path of an omitted asset was refused by `submit`, but not after `git pull`, `git stash` or `git causal download`.

**Cause.** Only `status` and `submit` looked for such saves, and they need the file on disk and the old cone. The index hook recorded placeholders alone.

**Fix.** The hook and the end of each command also record them, in `recordSavesOutsideCone`.

**Rejected.** Dropping the requirement that the file is on disk. A cherry-pick, revert or squash outside the cone would then be refused.

**Test.** `TestSaveOutsideTheConeStaysUnseenAfterItsFileMoves`.
