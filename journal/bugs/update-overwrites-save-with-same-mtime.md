# An update overwrote a save that kept size and mtime

**Found by** a model tester of the client.

**Symptom.** A tool edited a file during a download and restored its mtime. `merge` replaced it. `submit` did not lock such a file again.

**Cause.** The installer compared only type, size and mtime.

**Fix.** It compares the inode and the ctime too. See [One check before a file is replaced](../one-check-before-a-replacement.md). The artists' page still compares size and mtime between a click and its job, which replaces no file.

**Test.** `TestNoWriteLosesASavedByte`, `TestUpdateReplacesHardLinksAndFilesWithANewCtime`.
