# An offline abort after a prune removed an asset

**Found by** a model tester of the client.

**Symptom.** The abort failed halfway, and the file was missing.

**Cause.** `prune` deletes the objects of checked-out files, a merge then replaced the file, and Git unlinks before it smudges.

**Fix.** A merge that stops stores the files that it replaces, which copies those whose objects were pruned. The abort prepares all files before it changes one.

**Test.** `TestAbortOfAMergeNeedsNoDownloadOfAPrunedObject`.
