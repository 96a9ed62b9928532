# `restore` wrote a placeholder

**Found by** a model tester of sidecars.

**Symptom.** With `lfs.fetchexclude`, `restore` reported success and wrote the pointer. A save over it was submitted without a refusal.

**Cause.** The checkout used the clone's settings of Git LFS, and the check for unseen versions knows only committed placeholders.

**Fix.** `WriteFiles` checks out as `lock` does: with the content, or not at all. `rescue` still may write a placeholder.

**Test.** `TestRestoreWritesTheContentOfAFileThatDownloadsExclude`.
