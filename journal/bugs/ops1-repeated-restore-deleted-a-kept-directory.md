# A repeated restore deleted the Git directory that the first had kept

**Found by** a model tester of recovery and import, by reading.

**Symptom and cause.** A restore moves an existing `git` directory to `corrupt/git`. After a kill, the next restore replaced that with the
first one's partial copy.

**Fix.** The earlier directory gets a numeric suffix. Each killed restore thus leaves a partial copy, until an admin deletes `corrupt`.

**Test.** `TestSetAsideKeepingEarlierDeletesNoCopy`.
