# A second restore revived a replaced token

**Found by** a model tester of the operator's tools.

**Symptom.** A user got a new token instead of `resume`. After the next backup and restore, `resume` made the leaked one valid.

**Cause.** One flag did not tell the earlier suspension from the new one.

**Fix.** A restore or recovery deletes a user's suspended tokens if that user also has one that is not suspended.

**Tests.** `TestSecondRestoreRevivesNoReplacedToken`.

**Rejected.** Deleting them in `token create`: a token for a new laptop before `resume` would lock out the old one.
