# A replica at its reserve refused locks, and peers used the reserve up

Found by a model tester of consensus. Locks failed with "cannot reach a majority" after a large push elsewhere. About 500 small
pushes left the disk with 0 bytes.

**Cause.** A full disk was reported as unavailable peers, and small packs from the log were never metered.

**Fix.** Those packs leave half of the reserve. A replica that cannot store a push forwards the requests that read Git objects to
the peer that has them, and drops blocked packs from its state once a majority of its peers has confirmed their objects. Other
requests name the full disk.

**Cost.** That office's locks and fetches cross a link until the disk has room. While another voter is down, the packs must stay,
and can still fill the disk.

**Test.** `TestReplicaWithoutRoomForOtherOfficesPushesGoesOnWithFetchesAndLocks`.

**Rejected ideas and surprises.** Metering alone would only move the bytes to the outbox, on the same disk. Storing commits and
trees without blobs, as proposed, would break the store's closure invariant.
