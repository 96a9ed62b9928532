# A login could not rescue, and a retract took an invisible reason

**Found by** a model tester of access. The rescue of `anna.lock` failed on an invalid refspec, and a retract accepted the reason U+200B.

**Cause.** The login went into the ref unescaped. The reason was only trimmed.

**Fix.** Dots become `+` in a login that no ref can contain, so other users' rescue branches keep their names. A retract tests its reason as a forced release does.

**Tests.** `TestEveryLoginHasValidRescueBranchNames` and `TestRetractRefusesAnInvisibleReason`.
