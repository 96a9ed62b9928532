# With one bucket for all, a replica that had not met a stopped voter took no LFS push

**Found by** a tester of the operator's procedures, who added a read replica while one of three voters was down.

**Cause.** A replica learned a store id only from that store's replica. It counted the stopped voter's store as a second one, and so needed both.

**Fix.** Each reply to a search or an upload lists the ids that the voters reported to its sender. `isDurable` uses one for a voter that
it has never heard from, unless the peers disagree. Relayed ids stay in memory and are not relayed again, so an old one cannot circulate.
Garbage collection does not use them: it still asks a member whose store it does not know.

**The first attempt failed** in the tester's script. The voter had moved to the bucket a few seconds before it stopped, and one peer still
had the id of its directory, so the peers disagreed. A replica now sends its store id when it announces that it fills a new store.

**Dropped on paper.** Ids only in the periodic refresh would leave up to 30 s of refusals after each start.

**Tests.** `TestReplicaLearnsTheStoreOfAnUnreachableVoterFromAPeer` and `TestRejoinReplacesTheStoreIDThatPeersRemember` in `internal/server/objectsync`.
