# Every replica refused the server's own pack

Found by a model tester of object replication. A push of 199 commits to a 27 MB tree was acknowledged, and no replica ever served
it.

**Cause.** The server encoded it in 47 KB, and replicas applied the clients' limit on expansion per byte to that pack.

**Fix.** Packs of accepted objects have no limit on expansion or object count. That covers the log, pulls, detached packs, backups
and provisional pushes.

**Cost.** None.

**Test.** `TestInlinePackHasNoExpansionLimit`.

**Rejected ideas and surprises.** The original script had begun to pass without a fix, because it also required a refused lock,
and locks no longer wait for a trunk's tip. Its list of serving replicas was empty before the fix, and has all three after it.
