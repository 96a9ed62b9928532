# `resend` did not repeat a forced update that a recovery had discarded

**Found by** a tester of the operator's tools.

**Symptom.** `recover --discard-absent` returned a branch to the commit that a lost forced update had removed. `git causal resend`
copied the new commit on top of it, without a warning.

**Cause.** The update's retired tip and audit entry remained, so `isOldTip` told the clone that the server had the removal.

**Fix.** The discard writes an `UndoneRemoval` marker for each removal after the ref's new tip, and `isOldTip` skips those.

**Rejected.** Deleting the retired tip: other refs can share it, and it keeps the removed commits from garbage collection.

**Limit.** The ref mirror has no sequence numbers, so ancestry decides which removals came later. A removal counts as undone only if it, or an earlier one of those,
has a lost tip: see `discard-repeats-surviving-forced-update.md`.

**Test.** `TestResendRepeatsADiscardedForcedUpdate`.
