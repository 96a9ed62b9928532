# RAFT4: a small MTU or lossy UDP stopped a link

**Found by** a model tester of faults.

**Symptom.** With an MTU of 1,400 and no ICMP, a restarted replica could not rejoin. With 30% of the datagrams lost, an upload of 8 MiB got no answer in 30 s.

**Cause.** The first flight of the TLS handshake used full TCP segments, which the path dropped silently. And one answered ping counted as working UDP.

**Fix.** Peer connections limit their TCP segments to 1,220 bytes. A connection compares its two carriers, and moves to TCP while UDP is lossy or throttled.
[Shared links](../shared-links.md) has the measurements and the wrong guesses.

**Cost.** More packets per byte on TCP.

**Tests.** `TestTCPSegmentsOfTheAcceptingEndFitTheMinimumMTU`, `TestConnMovesToTCPWhileUDPIsThrottledOrLossy`.
