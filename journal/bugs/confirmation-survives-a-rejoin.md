# After a rejoin behind a cut link, a push was acknowledged with its LFS object on one disk

**Found by** a tester of the core's fixes. b and c stored an upload. c lost its disk and rejoined while its link to b was cut. After the link
healed, b accepted the push with the only copy, and the loss of b's disk then lost the object.

**Cause.** b remembers for 15 minutes which replicas confirmed an object. A rejoining replica tells its peers to forget that, and ignores a
failed call. Before [a learner could catch up behind a cut link](rejoin-stalls-behind-cut-link.md), it could hardly finish without reaching b.

**Fix.** A confirmation keeps each member's `ContactID` from before the request. That id changes with the member's process, and after each period
in which it was unreachable. A copy counts only while the id is the same, so nothing depends on a message that crosses the cut link.

**Dropped on paper.** The member id stays when only an object directory is replaced. Repeating the announcement leaves the time until it arrives.

**What remains.** A store that is rolled back under a running replica is reported only by the announcement, unless the link fails too.
A shared bucket that was rolled back between `git lfs push` and `git push --no-verify` lost the object, and the push was acknowledged. That is the documented limit of
one store: the same rollback just after the push loses it too. `verify` and `backup` named the object, `git causal prune` kept it, and `git lfs push --all` restored it.

**Cost.** One more round trip in a push, if a holder has restarted or was unreachable since the upload.

**Tests.** `TestConfirmationOmitsAReplicaThatRejoinedWithoutAnAnnouncement` in `internal/server/objectsync`, and
`TestContactIDChangesWithARestartOrACutLink` in the simulation.
