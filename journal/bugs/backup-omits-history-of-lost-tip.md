# With a lost tip, a backup omitted the branch's earlier commits

**Found by** a model tester of the operator's tools.

**Symptom.** After `backup --skip-lost` and a restore, commits that the cluster had served were gone.

**Cause.** The backup asked only for tips.

**Fix.** If a tip is lost, it also asks for every accepted commit that it lacks.

**Tests.** `TestBackupHasTheHistoryBelowALostTip`.
