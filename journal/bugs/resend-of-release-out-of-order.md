# Resends around a release cut depended on their order

**Found by** a model tester of the operator's tools.

**Symptom.** A branch that was resent before its scope became that scope's trunk. A push to `main` whose commit the release had again was refused for want of a lock, for good.

**Cause.** Any branch created its missing scope, and `resend` locked only the files of commits that no branch had.

**Fix.** Only the branch that created a scope, or has its name, creates it again; the others wait. After a refusal for a lock, `resend` locks the files of all commits since the old tip.

**Tests.** `TestResendsAroundAReleaseCutNeedNoOrder`.
