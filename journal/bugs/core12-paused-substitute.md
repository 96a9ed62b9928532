# CORE12: a replica at its disk reserve failed requests when its substitute paused

**Found by** a model tester of the core.

**Symptom.** Requests that had been forwarded to a paused peer waited 5 to 6 s and got 503, although a majority ran. Reads got `outcome_unknown`.

**Cause.** `forwardRequest` and `lockThroughPeer` asked one peer.

**Fix.** `TrySubstitutes` repeats a read or a lock evaluation at each other reachable peer. Neither has an effect there, and an evaluation
keeps its original arrival. A read that no peer answers is `unavailable`. In the tester's script these requests now succeed after 5.6 to 6.0 s.

**Left.** A read with a body above 256 KiB is not buffered, so it goes to one peer. A queue poll or branch registration in flight still ends as
`outcome_unknown`. Repeating those was rejected without a trial: the paused peer might commit its copy after the client has seen success and has
sent a later request. The fix is for the peer to return the command, as it does for locks. It was made later: see
[forwarded-writes-and-full-fallback.md](forwarded-writes-and-full-fallback.md).

**Test.** `TestFullReplicaAsksAnotherPeerIfItsSubstituteIsPaused`.
