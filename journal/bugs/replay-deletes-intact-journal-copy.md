# A replay deleted the only intact copy of an LFS object

**Found by** a model tester of assets.

**Symptom.** One bit of the cut-off replica's stored copy flipped. The push diverged as `missing_object`, and its journal entry, with the intact copy, was removed.

**Cause.** The replay took a copy of the right size for present, and a diverged push may lack objects.

**Fix.** Diverging is the only way in which an entry ends without a record of each object. It now fails if an object of the entry is missing. The replay uploads that object from
the journal and starts again, and gives up only an object whose attachment is absent, corrupt or purged. That covers a push that diverges for a conflict too.
Hashing every stored copy first was rejected: it costs a read of each object, and leaves a window.

**Test.** `TestReplayRestoresACorruptObjectFromTheJournal`.
