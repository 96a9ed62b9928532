# Independent check of transfers, caches, deferred restores and purges

The checker wrote none of this code. The checks used real replicas on one machine, at load averages of 100 to 220, and ran once each.

## Finds

| Promise | What broke it | Rule now | Test |
|---|---|---|---|
| A pending restore survives an unmounted backup and a new backup | A backup to the empty mount point created another `store.json`. The restore took every uncopied object for lost, ended, and set the metric that says the backup may go | The restore has seen a file of each object's size. Only such a file with a wrong hash is a loss. Without it the restore waits | `TestPendingRestoreGivesUpNoObjectThatItsBackupHad` |
| The same, at `causald recover` | Voters that omit the replica with the backup end the restore as `--skip-lost` does. Found by reading | Refused | The same |
| A download of an uncopied object copies it first | The batch reply was silent until all its objects were copied, and git-lfs drops a request after 30 s. A wait of 47 s succeeded, through its retries, of which it has 8 | White space precedes the JSON every 2 s while a restore is pending | `TestBatchThatWaitsForTheBackupIsNotSilent` |
| The same | One file that cannot be copied made the batch refuse the others that it had just copied. Found by reading | The search is repeated after a failure too | The first test |
| A purge fails running transfers | A delta upload that was open during the purge of its base copied the other 29 of its 30 MiB into a new object | A base's reads fail from the purge on | `TestRunningDeltaCannotCopyABaseAfterItsPurge` |
| Partial uploads count toward the quota | An upload under a referenced id has no charge, so a prefix of 40 MiB stayed under a quota of 8 MiB | Such a prefix is kept only if it fits | `TestCutUploadOfAReferencedObjectIsKeptOnlyWithinTheQuota` |
| The fault workload's checks are as strict as before | Large edits used `Client.Upload` and `Download`, which repeat a transfer in a simpler format after a 500 or wrong bytes. So a 500, which was a violation, was hidden, and the comparison of the resumed download could not fail | The transport reports a 400, a 500, and a change of format after a 200 | `TestWrongAnswerToAnEncodedTransferIsAFailure` |

For the first find I considered recording the backup's store id. That does not cover a copy of the backup that is still being written at a replacement machine, since it
has the same id. The cost of the chosen rule is that a file that is really gone needs an admin's decision.

## What held

| Promise | Check |
|---|---|
| A restore survives kills | 152 objects, 108 MB, delayed syncs. Five kills and three wiped disks across all replicas while it was pending, with a collection and a backup to the same directory. Then a backup to a new one. Without the backup and its replica, the other two served all 150 large objects |
| Deltas and resumption on S3 | 40 MiB on SeaweedFS with links of 20 ms: a 1% edit took 1.005% each way, and a cut at 90% took 102.5%. A cut delta, and a cut delta on a wrong base, ended with the right bytes at all three replicas |
| A cache serves an object above its size | 30 MiB through 4 MiB. Five kinds of range were right when healthy, after two of three voters' copies were corrupted, and with a full disk. A download survived the kill of each voter |
| A slow reader delays nobody | A second download took 0.11 s beside a reader that read nothing |
| A cache never counts toward durability | An upload was refused when it was cut off or full. A provisional push was replayed from the journal after the voters had collected its object and the cache had lost it |
| A purge reaches every copy | It cut a stalled download and a cache's running fetch, and left no descriptor open. During a pending restore, the restore ended and the next backup deleted the file |
| `TestCacheEvictionAndLostDisks` has its faults | It passed with the stricter transport. 30 downloads were cut and resumed, 22 of them deltas, and 4 uploads resumed at an offset. It asserts evictions itself. No limit changed |

## Not fixed or not checked

- That fault test does not establish that the copy is still running during its audit, or at its last kill, and asserts no count of cuts.
- On S3 each seek in a base is a request. A 40 MiB edit that shuffles 419 pieces took 11 s up and down, against 2.8 s for a 1% edit.
- An object above a cache's size is fetched whole for each range request that shares no running fetch.
- A range that is read from a stored copy, or from a peer at a full disk, is not verified. Git LFS and `git causal` hash the result.
- The order of repair and the memory limit of the codecs were only read. Bases of another repository and prefixes of another user already had tests.

## A later find of the fault test

`TestCacheEvictionAndLostDisks` failed "a cut-off replica refuses at once" in one run: two pushes took 2.5 s at the cache replica. It answered the batch, refused the transfer as
`unavailable`, and the client's resumption repeated that with backoff. Only one edit in 64 takes that path, so earlier runs had missed it.
A cache replica without a majority now refuses the batch as `no_quorum`, on which clients fail over. The test is unchanged.
