# No order of resends restored alternating pushes

**Found by** a model tester of the operator's tools.

**Symptom.** Alice, Bob and Alice had pushed. Her first resend made her second push unpushed work, so no later push to that branch could be repeated.

**Cause.** Every push that could not be repeated at once was settled.

**Fix.** A push waits while only earlier pushes are missing, while a file cannot be locked, or while it is refused and has another user's missing commits. `--no-wait` does what `resend` did before.

**Rejected.** Waiting only in a run that has repeated a push: one resend too many would still end the history.

**Cost.** A user whose colleague never resends needs one more command.

**Tests.** `TestResendsInAnyOrderRestoreARandomHistory`, `TestResendWaitsForAnEarlierPushAndForALock`. Five tests of unpushed work now run the printed `--no-wait` first.
