# A damaged provisional description was replayed, or stopped the start

Found by a model tester who read the journal. One flipped bit replayed a push to another branch. A truncated description kept the
replica down with all its other pushes.

**Cause.** The description had one copy and no checksum.

**Fix.** Format 2 has a checksum, and is written twice. If both copies are damaged, the replica logs the directory, leaves it in
place and starts. Format 1 is still read.

**Cost.** One more small file in the same round of syncs. Earlier releases refuse format 2.

**Test.** `TestEntrySurvivesAFlippedBitInOneDescription`, `TestOpenSkipsADamagedEntryAndRefusesANewerOne`.

**Rejected ideas and surprises.** A checksum alone would have turned each flipped bit into the loss of an acknowledged push.
