# The server's missed targets

This is an index of what was built for each, and of what remains. [The manual](../docs/performance.md) has the current figures, and [single changes](gains-by-reversion.md) have their own entry.

| Target | Built | What remains |
|---|---|---|
| Grant p99 of one trip + 10 ms | [Early collections and shorter time slices](grant-path.md#options), [the removal of stalls](grant-stalls.md#changes), and [an approximation of two processes](two-processes.md). Fewer processors and less pacing were dropped | [The stages of a slow grant](grant-stalls.md#what-remains), of which the apply and the log are the largest. A higher kernel priority for the log's threads was not tried |
| A release at the watchers in 0.5 s | [Faster batches of a large change](feed-deadlines.md#the-spreading-was-the-p99), and repeats of bulk commands. Publishing at once [was dropped](grant-stalls.md#what-failed-or-was-not-built) | Only the release of 20,000 files misses it. It needs [a command that does not repeat each record and the reply](grant-stalls.md#what-remains), which was not built |
| 2.5 cores under `mixed` | [Less allocation and fewer collections](allocation-under-load.md). No fall in cores was shown, and the changes for the grant's tail [cost 0.2](where-the-time-goes.md) | [The profile is flat](lock-request-cost.md#the-rate). A lock table and an HTTP server of its own [were not built](allocation-under-load.md#not-built) |
| 50,000 lock requests/s | The same, and [fewer proposals that conflict](lock-request-cost.md#changes). Neither shows a gain in CPU time | [A stall with half of the cores idle](lock-request-cost.md#the-rate), whose cause was not found, and a cost of 242 µs a request where the target allows 160 |
| After the leader is killed, a grant p99 of 0.5 s and views in 2 s | Nothing for these two since `eb6fd39c`. [Early collections](grant-path.md#failover) were on in the better of two single runs | The election and the first commit take [three trips of 140 ms](lock-request-cost.md#failover). The rest of a slow grant, and the time of the views, were not divided into stages |
| Others' grants in one trip + 30 ms during a flood of requests for a held file | [Quotas and pacing](quotas.md#pacing), and [one expected release for each user and file](lock-request-cost.md#changes) | [The second in which the flood's connections open](lock-request-cost.md#the-flood-of-requests-for-a-held-file), and [a later stall](lock-request-cost.md#both-targets-on-a-quiet-machine) that was not traced. A limit for each source address was not built |
