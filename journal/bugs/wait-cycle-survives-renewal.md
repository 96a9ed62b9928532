# A cycle of waits was not refused on a renewal

**Found by** a model tester of the core.

**Symptom.** Two holders of one scope waited for each other's file until `--timeout`. Either a grant to one user's other command closed the
cycle, or a replica died between the commit of the closing wait and its check, so that the repeated poll counted as a renewal.

**Cause.** Only a new wait was checked.

**Fix.** Every poll is checked. A renewal follows only the waits whose tickets are not later than its own, so the latest wait of a cycle is refused
and the earlier ones keep their positions. Two waits with equal tickets can both be refused.

**Cost.** One scan of the scope's queues per poll for a held file, which is every 4 seconds for each waiter.

**Test.** `TestRenewalOfTheLatestWaitInACycleIsRefused`.
