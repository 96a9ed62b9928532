# A rebuilt carry brought back a deleted redirector

**Found by** the model test, seed 4101146 (`carried-unneeded`). A lock on an unrelated file rebuilt a carry, which then added the redirector of an old move.

**Cause.** A plan omits the destination of a move if the revision of the file that required it has deleted it. Two held files required it,
and only the first counted. The rebuilt carry listed them in the other order, and the first one's revision preceded the delete.

**Fix.** `requireDestinationDeletes` uses the revisions of all required files that moves connect.

**Test.** `TestPlannedCarryHasWhatTheFileNeedsAndNoMore`, the two rows "destination that only the ... file's revision deletes".
