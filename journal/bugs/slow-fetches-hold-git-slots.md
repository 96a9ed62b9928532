# A few slow fetches stopped others' clones and pushes

**Found by** a model tester of assets (assets 3).

**Symptom.** With as many slow downloads through `git upload-pack` as cores, shallow clones and large pushes of other users made no progress, and showed no error.

**Cause.** The git process blocked on its client while it held one of `gitSlots`, and for a clone a slot of that class too. Peers' pulls used the same slots.

**Fix.** The reply goes through a nameless file, so git ends at its own speed. Packs for peers, backups and the journal have slots of their own.

**Rejected.** Releasing the slot while git is blocked: nothing would then bound the memory of those processes.

**Cost.** Each such reply is written to disk once. Near the reserve a slow client holds its slot again. The 32 transfers of cached clones, of which a user gets 8, are still held at the client's speed.

**Test.** `TestClientsThatStopReadingHoldNoSlotOfGit`.
