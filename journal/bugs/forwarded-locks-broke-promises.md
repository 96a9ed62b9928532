# Forwarded requests broke the promises of local ones

Found by a model tester of object storage, in the forwarding of a replica without room. A lock request that waited at a paused peer
was granted after its user's unlock. One that ended as `outcome_unknown` was never withdrawn. The request that discovered the full
disk was refused. A forwarded fetch dropped the office's provisional pushes.

**Cause.** The whole HTTP request moved to the peer, but its arrival, the fate of its reply and the journal are known only to the
client's replica.

**Fix.** The peer only evaluates a lock request, with the original arrival, and returns the command. The client's replica proposes
it, so fencing and withdrawal apply unchanged. A request that finds the disk full goes to the peer too. Fetches stay local, marked as
stale, while the repository has provisional pushes.

**Cost.** Such a lock takes a call to the peer, a barrier there, and the proposal. An office with provisional pushes and no room
does not see the other offices' pushes.

**Test.** The four of `test/e2e/substitute_test.go`.

**Rejected ideas and surprises.** Withdrawing by request id, as proposed, would miss stock requests, which have none. The tester's
cut after 25 ms now ends as `unavailable`, because nothing has been proposed by then.
A first test, which cut the links toward the full replica before the request, passed without the fix.
