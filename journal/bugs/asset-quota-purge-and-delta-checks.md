# Four small faults around LFS transfers

| Symptom | Cause | Change |
|---|---|---|
| Uploads through a cache replica stopped counting toward the quota while the voters still kept them | A collection released each charge whose object the local store lacked, and a cache evicts | A cache asks the voters. `causald gc` runs the caches after the others, so that one run frees the quota |
| A download batch that raced with a purge answered 404, or 503 "no replica has the object" | The tombstone was read only before the search. A replica that lags can also hear from peers that have already deleted their copies | A search that finds nothing passes a read barrier, and the tombstone is read again. The same holds for a single download, and for a second purge of an object that was never pushed. A miss costs one more trip |
| `TestOneStoreForAllVotersIsItsOwnMajority` timed out once | Its output was not kept, and 60 runs with `-race` on one busy core passed. The code has two causes. The harness asked each peer for its store once, and the test then cuts off the peer that may have been missed; 3090e8e5 had fixed that. And a failed write of the notes, as on a full disk, was never repeated, since memory already had the id | A job repeats a failed write |
| The fault workload hid failures of a delta upload | It reported only 400 and 500, but a wrong delta gets 422, which the client hides by a plain upload. And each push uploaded again, which would replace a lost delta | Each status is checked against what its format allows. The upload is an operation of the history. A push at the replica that acknowledged it uploads nothing until it is refused with `missing_object` |

The workload collects garbage without a grace period, so `missing_object` stays a valid answer to a push. A lost delta shows when its push is accepted and the audit cannot download it.
