# Clones with old, different cursors got no view, and stalled `status` for everyone

**Found by** a model tester of limits on a 32-core VM, who asked whether the brief's 300 reconnecting clones get right and timely views at full size.

**Symptom.** None of 300 was current after 113 s, and `status` in a clone that was never offline took 90 s (9.1% stolen). No fault was needed.

**Cause.** A reply had 50,000 records, and two scan slots went in order of arrival. So all readers advanced equally, never met to share a page, and timed out together, which discarded the work.

**Fix.** A reply waits for no further page after 1 s. The slots go in turn to the oldest cursor, which catches up with the others and then shares their pages, and to the newest, which has the least left.

**Rejected.** A `reset` for an old cursor: the API promises that a cursor never expires, and an offline `status` needs the heads in the released records.

**Tests.** `TestScanSlotsGoToTheNewestAndTheOldestCursorInTurn`, `TestAReplyEndsInTimeWhileOthersHoldTheScanSlots`. **It has not been measured at full size since.**
