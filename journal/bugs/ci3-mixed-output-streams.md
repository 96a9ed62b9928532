# CI3: tests read progress lines as data

**Found by** CI, where `TestRescueInACherryPickFromAnotherScopeKeepsThisScopesEdit` failed with both versions of Git.

**Symptom.** A rescued file's content was `Downloading Maps/Harbor.umap (9 B)\nharbor r1`.

**Cause.** `testcluster.Shell.Run` returned both streams. git-lfs prints that line on standard error only if the object
is not in the clone yet.

**Fix.** The shell returns standard output alone for Git's query commands and for any command with `--json`, and so does the
model test's `mustRun`. A second method for parsers was rejected: each new test would have had to remember it.

**Test.** `TestContentReadThroughFiltersHasNoDownloadProgress` in `test/artist` forces the download.
