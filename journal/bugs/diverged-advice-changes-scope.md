# The advice for a diverged push moved a release's work into `default`

**Found by** a model tester of the core.

**Symptom.** The majority deleted a release's branch that had a provisional push. The advised new branch joined `default`, so a file got two holders.

**Cause.** The advice named no scope, and the fork point was main's tip too.

**Fix.** The journal and the diverged record have the branch's scope, and the advice names it. An inferred `default` is not named, since it may be ambiguous by now.

**Limit.** Entries and records of earlier releases have no scope.

**Test.** `TestNewBranchForADivergedPushKeepsItsScope`.
