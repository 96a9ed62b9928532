# After a discard, `resend` repeated a forced update that was not lost

**Found by** a tester of the fix in `discarded-forced-update-not-resent.md`, which caused it.

**Symptom.** Alice removed a commit with a forced push, Bob pushed it again, and only his next push was lost. After `recover --discard-absent`,
Alice's `resend` removed the commit again.

**Cause.** `markUndoneRemovals` took a removal whose old tip contains the served tip to be later than that tip. A fast-forward back to it has no audit entry.

**Fix.** The marks begin at the oldest such removal whose old or new tip is lost.

**Rejected.** Marking a removal because a later one has a lost tip: Bob's lost forced update would make Alice's count as undone.

**Limit.** By reading, an undone deletion, or forced update between two stored commits, gets no mark, and `resend` does not repeat it. That removes no commit.

**Test.** `TestDiscardKeepsAForcedUpdateThatPrecedesTheServedTip`.
