# Undoing a store change hid acknowledged objects

Found by a model tester of object storage. A sole voter accepted a push while its volume was not mounted. With the volume back, it
was ready, and the object was hidden below the mount point.

**Cause.** The replica remembered only the first store that it had left, so a return to that one looked complete.

**Fix.** It remembers the stores in between too, and stays unready while an object that nobody has may be in one of them.

**Cost.** An object that was lost earlier also keeps it unready after the undo, until the admin deletes `objectsync.json`.

**Test.** `TestUndoneStoreChangeIsReadyOnlyWithTheObjectsPushedMeanwhile`.
