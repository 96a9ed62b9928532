# The page reported a conflict for a valid edit after a reconnection

**Found by** a model tester of the pages. After **Update and lock**, a save and a restart of the replicas, the page's main button set the valid edit aside.

**Cause.** `locks --watch` checked the working tree against the `HEAD` and the base revision of its start.

**Fix.** The watch reads both again before each reconnection. `ReportConflicts`, which every command passes, leaves its report to the next command if `HEAD` has moved meanwhile.

**Cost.** One more read of `HEAD` per reconnection.

**Tests.** `TestWatchReportsConflictsAgainstTheCurrentHeadAfterAReconnection`, `TestPageWarnsOnlyOfTrueConflictsAfterAReconnectionAndPutsAllFilesBack`.
