# A queued forced release ignored a later edit

**Found by** a model tester of the client.

**Symptom.** Offline, a user gave up an edit with `unlock --force` and then made another. The next command released the lock.

**Cause.** The queue recorded only that edits were to be ignored.

**Fix.** It also records the file's blob id. Another content that is an edit on the current branch cancels the release. A stash or a switch does not.

**Test.** `TestOnlyANewEditCancelsAQueuedForcedRelease`.
