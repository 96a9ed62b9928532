# A directory's move was published by halves

**Found by** a model tester of workflows. The page left the old material and its `.meta` unchecked, and "Submit both halves" named only the texture, so `main` had GUIDs twice.

**Cause.** The client detected only the moves of unmergeable files.

**Fix.** The detection of uncommitted moves, which `status`, `submit`, updates, `rescue` and `abort` share, also pairs a deleted sidecar with one that has its GUID.

**Cost.** If a sidecar is deleted, it reads the changed ones.

**Test.** `TestDirectoryMoveWithMergeableAssetsIsSubmittedWhole`.
