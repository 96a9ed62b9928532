# A second restore revived a token whose replacement was revoked

**Found by** a model tester of the operator's fixes.

**Symptom.** A user got a new token instead of `resume`, and it was revoked. After the next restore, `resume` made the old one valid.

**Cause.** The unsuspended token was the only record that the suspended ones had been replaced.

**Fix.** Revoking a user's last unsuspended token also deletes the suspended ones.

**Test.** `TestSecondRestoreRevivesNoTokenWhoseReplacementWasRevoked`.

**Rejected.** Deleting them in `token create`: see `tops2-second-restore-revives-token.md`.
