# One fetch per absent LFS object

## Problem

A download of an absent object opened its own transfer from a peer, and queued a repair that fetched the object once more.
`BenchmarkAbsentObject` in `test/transfer` has 100 clients read one object over links of 80 ms and 1 Gbit/s. The numbers are all payload bytes between
replicas per byte of the object. Old (624a32a5) and new ran alternately, at load averages of 80 to 580, so the times say little.

| Object | Old | New |
|---|---|---|
| 1 MB | 102.0, 101.9, 101.9; 5.6 to 6.0 s | 1.014, 1.019, 1.027; 0.7 to 0.9 s |
| 24 MB | A download broke off, 101.2, 101.2; 45 and 56 s | 1.003 three times; 2.3 to 2.6 s |

## Design

The fetch writes the spool that a `Put` uses anyway, and each reader follows that file. So a slow reader holds only a descriptor, and the fetch belongs to the
replica, not to a request. The spool stays open for its readers if the store fails or a cache evicts the object.

| Question | Options | Choice |
|---|---|---|
| When may a reader have bytes? | After verification: git-lfs gives up after 30 s of silence, which is 375 MB at 100 Mbit/s. At once | At once, except the last byte |
| A range that ends earlier? | Unverified bytes. A transfer of its own. Wait for the verdict | Wait |
| The source fails midway | Fail every reader. Continue in the next spool | Continue, after comparing a hash of the returned bytes with the new spool, since the old source may have been corrupt |
| The object is arriving from its uploader's replica | Fetch it again. Follow that spool | Follow it. With readers, 2 s without progress starts a fetch, because a dead sender is noticed only after 2 minutes |
| 100 readers search for copies at once | One search each. Share it | Share a result that found a copy. An absence is searched again, since an upload may have ended after the shared search began |

Only the chosen options were built, so the gain of the shared search by itself is not measured.

A background fetch that finds another running waits for it, and then runs its own, which usually ends at a `Stat`. Taking the other's result would be wrong:
that one may have known no copy, and `CatchUp` would take the object for lost.

## Costs

A client that resumes far ahead of the fetch waits until the fetch gets there. An object without a record is now stored too, and left to garbage collection.
