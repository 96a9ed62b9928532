# Two stalled S3 requests blocked all bulk uploads

Found by a model tester of the operator's tools. An unrelated push of 30 small files took 114 s.

**Cause.** Two groups were stored at a time, to spare the log's disk, and a stalled request kept its slot for two minutes.

**Fix.** The limit applies only to a directory store.

**Cost.** A bucket gets more concurrent requests, within the backlog's limit.

**Test.** `TestStalledGroupsInABucketDoNotBlockAnotherUsersUpload`.
