# A file saved during the last request of its submit was left unlocked

**Found by** a model tester of working copies.

**Cause.** The push releases the lock, and the last check for edits precedes it. A separate release request would have the same window.

**Fix.** After the release, the submit compares each file's size and time, and locks an edited one again.
If another user has the lock by then, the submit says so.

**Test.** `TestSubmitRelocksAFileSavedDuringItsPushRequest`.
