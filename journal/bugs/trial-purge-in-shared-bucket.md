# A purge in a trial restore deleted a head of the real cluster from their bucket

**Found by** a model tester of the operator's tools.

**Symptom.** The real cluster answered 503 for its head.

**Cause.** Only garbage collection looked for another cluster's marker.

**Fix.** Every deletion or move of a purged object passes that check, in `purgeFilter`. The command names the marker, and the replica tries again each minute.

**Cost.** One listing for each deletion. After a restore or recovery on a bucket, purged content is not served, but stays until the old marker is deleted.

**Tests.** `TestPurgeDeletesNothingFromABucketOfAnotherCluster`.
