# A quick verify passed after packs were deleted

Found by a model tester of backups. `verify --quick` exited with 0 while a shallow clone from that replica failed.

**Cause.** It looked only in the indexes that were still mapped.

**Fix.** It opens every pack and index again, and repairs as a scrub does.

**Cost.** It waits for a running merge or prune.

**Test.** `TestQuickCheckReplacesDeletedPacks`.
