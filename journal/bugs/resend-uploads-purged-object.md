# After a restore, a purge could not be repeated, and `resend` published the file again

**Found by** a model tester of the operator's tools.

**Symptom.** The file was pushed and purged after the backup, so the purge was refused as a typing error.

**Cause.** A purge needed a known object.

**Fix.** A restored or recovered cluster writes the tombstone of an unknown id, with a warning. `resend` repeats a push that is refused as `purged` together with the user's next one, so the same commits return without that content. If a colleague has pushed before the replacement, it waits and advises `--all`.

**Cost.** In such a cluster a mistyped id gets a warning instead of a refusal.

**Tests.** `TestResendUploadsNoObjectWhosePurgeWasRepeatedAfterTheRestore`.
