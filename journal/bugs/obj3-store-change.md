# The switch to S3 made the objects unavailable

Found by a model tester of object replication. After each replica was switched in turn, waiting for `/readyz`, up to all 1,500
objects could not be downloaded.

**Cause.** A replica with a new store keeps its log, so it never caught up, and it never read its old directory.

**Fix.** The replica remembers its store's location and id. After a change it fails `/readyz` until it has run the catch-up, and
it copies from the old directory before it asks a peer. If the old store cannot be read, an object that nobody has keeps it
unready.

**Cost.** The second replica of a switch is unready for as long as the copy takes, although it serves requests.

**Test.** `TestReplicasThatSwitchToS3TogetherAreReadyOnlyWithTheirObjects`, `TestReplicaWhoseOnlyStoreIsNotMountedIsNotReady`.

**Rejected ideas and surprises.** The id alone would miss a new bucket with a wrong key, which never reports one. Readiness alone
would not help a single voter, or replicas that switch together.
