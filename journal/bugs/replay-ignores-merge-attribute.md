# A replay merged the lines of a `-merge` file

**Found by** a model tester of the core.

**Symptom.** Two offices changed different lines of a file with `-merge -lockable`. Git reports a conflict, and the replay merged
them.

**Cause.** `mergeText` read no attributes.

**Fix.** The attributes of both tips must select one of Git's line merges.

**Cost and limits.** A file with a custom merge driver diverges too if both offices changed it, because the server cannot run the
driver.

**Test.** `TestReplayMergesNoLinesOfAFileWhoseMergeAttributeIsUnset`.
