# Baseline

The baseline for all speed work is commit `fb66d166a4ae5e61ba18973a45ceb1290bed216b`, "Mark baseline". Its `docs/performance.md` has
the first complete run of `crunch --scale studio`. To measure it again, use its own `causal-bench`: today's cannot create accounts on it.

That run used programs built from `dd62b33`. The commits between the two add web pages, metrics, tests and
a faster check of merges, and change the generator from deltas by id to deltas by offset.

| Figure | Result |
|---|---|
| Grant p50 / p99 in offices a, b, c (leader in c) | 1,204 / 23,396 ms, 662 / 2,621 ms, 292 / 1,085 ms |
| Wrong answers | 0 |
| Void | Yes: 1,196 editors found no idle branch, because edit cycles took 5 s at p50 |
| First push of `main` | 150 s, most of it on one core in the walk that lists introduced blobs |

The machine was shared: its load average was about 40 on 32 cores, and the driver's lateness was 397 ms at p99. The figures say
that the server was far from the targets, not how far.
