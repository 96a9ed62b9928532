# Dead voters could not be removed if the others shared a store

Found by a model tester of object storage. Three voters shared a bucket and two were lost. Uploads were down, and each removal was
refused, also with `--skip-lost`. Nor could a read replica be removed while the bucket was down.

**Cause.** A removal needed a majority of the remaining stores, one of which was the other dead voter's.

**Fix.** With `--skip-lost`, it needs a majority of the remaining voters and of their reachable stores. For a read replica it
tries to copy, and goes on after a failure.

**Cost.** With that flag, an object that only the read replica has is given up if the voters cannot store it.

**Test.** `TestDeadVotersAreRemovedAlthoughTheOthersShareOneStore`, `TestReadReplicaIsRemovedWhileTheVotersCannotStoreObjects`.
