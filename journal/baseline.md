# Baseline

The baseline for all speed work is commit `fb66d166a4ae5e61ba18973a45ceb1290bed216b`, "Mark baseline". Its `docs/performance.md` has
the first complete run of `crunch --scale studio`. Today's driver [can measure it](#under-todays-driver).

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

## Under today's driver

The driver had assumed that every gzip reply consists of segments, and failed on the baseline's list of refs. With that fixed, `crunch --scale studio --packet-links bbr --loss 0.1 --duration 15s`
alternated on an otherwise idle 32-core virtual machine. No run was void or had a wrong answer.

| Runs in order | `fb66d16` | `194ec48e` |
|---|---|---|
| Grant p99 in a, ms | 457, 402, 481 | 77, 87, 84 |
| In b | 239, 265, 700 | 87, 92, 96 |
| In c | 733, 1,061, 244 | 101, 111, 105 |
| Fetch p99, ms | 700, 1,184, 705 | 191, 186, 199 |
| Stolen CPU time, % | 0.3, 0.8, 0.2 | 0.3, 1.2, 0.1 |
