# Sharing a link with other traffic

## Problem

[The transport](peer-transport.md) was tuned on links that it had to itself. With competing flows, policers and throttled UDP in the
emulation, `BenchmarkBulk` showed bulk transfers at 1 to 4 Mbit/s beside one TCP flow on 100 Mbit/s, TCP at 1 Mbit/s beside a transfer at a
policer, and 22 to 75 s for 24 MiB where UDP was throttled or lossy. An idle link carried 650 kbit/s in each direction.

## Our controller, kernel TCP or a library

Commit `18cdec5` has all designs in the benchmark, and `9887538` removes the losers. Urgent echoes (2 Mbit/s) always use `wan`. The round trip is
81 ms. One run per cell, up to 20 at once on 8-core virtual machines; "new" gives the range of two or three. A cell is bulk Mbit/s : those of the
competing flow, and the p99 of the echoes in ms. Shared links have 100 Mbit/s, and "shared" also 10 ms of jitter.

| Link (echo p99 without a transfer) | Old | 1 CUBIC | 8 CUBIC | 1 BBR | 8 BBR | quic-go | New |
|---|---|---|---|---|---|---|---|
| 1 Gbit/s (83) | 800, 103 | 287, 94 | 936, 211 | 286, 91 | 851, 415 | 401, 116 | 844-878, 106-116 |
| 0.1% loss (83) | 866, 99 | 5, 83 | 69, 83 | 188, 88 | 935, 292 | 8, 83 | 838-883, 94-100 |
| 1% loss (85) | 855, 110 | 2, 85 | 13, 85 | 136, 88 | 872, 240 | 2, 122 | 777-834, 102-110 |
| 20 Mbit/s (88) | 12, 102 | 16, 342 | 17, 377 | 16, 1059 | | 16, 284 | 12-14, 90-100 |
| 200 Mbit/s, 20 ms jitter (121) | 94, 125 | 174, 142 | 185, 317 | 137, 364 | | 36, 125 | 153-172, 124-132 |
| Shared with Reno (120-145) | 1:92, 151 | 52:42, 194 | 83:10, 359 | 83:3, 405 | 89:0, 1762 | 12:81, 168 | 51-54:35-39, 144-373 |
| Shared with BBR (400) | 3:86, 378 | 2:85, 395 | 14:78, 399 | 40:50, 633 | 60:32, 1232 | 4:86, 393 | 31-47:40-57, 554-724 |
| 400 ms queue, Reno (360) | 10:82, 413 | 50:44, 826 | 63:31, 915 | 65:29, 411 | | 3:89, 379 | 46-52:37-44, 672-933 |
| 400 ms queue, BBR (280) | 2:89, 314 | 43:51, 879 | 39:56, 922 | 7:84, 262 | | 5:87, 306 | 40-43:46-47, 782-903 |
| 10 ms queue, Reno (88) | 68:13, 96 | 35:28, 90 | 78:6, 92 | 89:1, 251 | 91:0, 657 | 56:31, 91 | 41-42:46-47, 92 |
| 10 ms queue, BBR (190-450) | 2:86, 373 | 1:85, 362 | 5:82, 219 | 36:52, 391 | 69:23, 1155 | 1:87, 257 | 33-49:39-53, 414-741 |
| 4 Reno flows, each (145) | 1:23, 156 | 29:16, 183 | 57:9, 220 | 77:4, 333 | | 33:15, 182 | 36-38:13, 182 |
| Policer at 50 Mbit/s (87) | 41, 159 | 40, 148 | 41, 105 | 44, 336 | | 39, 98 | 24-28, 88-92 |
| Policer, Reno (88) | 40:1, 184 | 25:15, 90 | 36:6, 122 | 43:1, 403 | 46:0, 803 | 26:14, 92 | 28-30:10-12, 240-266 |
| Policer, BBR (250-460) | 2:42, 502 | 0:42, 442 | 3:42, 485 | 15:29, 582 | 23:22, 2656 | 1:43, 400 | 10-11:31-32, 597-1088 |
| UDP at 1,000 packets/s (89) | 2, 277 | 189, 162 | 188, 264 | 172, 310 | | 1, 247 | 147-148, 143-247 |
| 30% of UDP lost (old 3,000; new 85) | 1, 5275 | 189 | 190 | 143 | | 0 | 98-147, 425-610 |

kcp-go with its congestion control on never passed 2 Mbit/s; without it, it has none. The rows of "new" come from the last steps below, not from one build.

Nothing came close enough to delete our controller. Loss-based controls lose a factor of 10 to 400 to random loss. One kernel connection stops at
290 Mbit/s with the default send buffer. Eight BBR connections match the throughput, but add 200 ms to urgent messages, starve Reno, and need a module
that an unprivileged process cannot load. Kernel TCP is used where UDP measures worse.

## The rule: keep 60% of the capacity

Against one flow, a fixed share is fair whatever that flow's algorithm, and on a dedicated link it never binds. The difficulty is the capacity. From a
low rate, a narrow link and a wide one that others keep full look alike. Only sending faster tells them apart, which costs losses, so the search runs
only after a queue has outlasted our yielding. Dedicated links never see it.

| Step | Shared with BBR | With Reno | Elsewhere |
|---|---|---|---|
| A floor, and a search that doubles | 26:61 | 39:53 | BBR's probes passed for falls in capacity, and the estimate sank to a fifth |
| Slower evidence for a fall | 30-39:48-58 | 55-58:24-34 | With 20 ms of jitter, 24 MiB took 2 to 9 s |
| Tolerate the jitter seen while idle; a weaker search | 20-27:61-69 | 39:52 | With jitter, 1.3 s in all four runs |
| A strong search, repeated | 26-42:45-61 | 43-50:38-46 | Echo p99 beside Reno rose from 147 to 420-515 ms |
| A gentle search unless the link is already lossy | 21-26:62-65 | 37-54:33-54 | Echo p99 beside Reno 149 to 287 ms |
| A pass ratio over 150 ms; only loss shows a collapse | 31-47:40-57 | 51-54:35-39 | |

A last step came from whole replicas, whose first uploads beside BBR still took 7 to 14 s. Small transfers had lowered the rate to 2 Mbit/s, where one loss ended
a search. The first search now starts at 40 Mbit/s, and a brief pause does not end it.

## Whole replicas

`causal-bench links` at scale `small`, three runs each, with everything on one 8-core virtual machine. Shared links have one flow in each direction.

| Link | First 24 MiB of an office, s | Second | Worst grant p99 without uploads, ms | With uploads |
|---|---|---|---|---|
| Shared with Reno | 3.5 to 4.9 | 2.7 to 4.0 | 200 to 216 | 343 to 379 |
| Shared with BBR | 4.2 to 7.7 | 3.8 to 4.8 | 241 to 343 | 629 to 760 |

`33e25ab` did not finish the benchmark beside Reno within 130 s. The aim of at most 15 ms more for grants is missed. The run includes each link's
first searches; with a weaker search, one run beside Reno gave 199 and 213 ms, but uploads beside BBR took 5 to 17 s.

`crunch` at 0.1 and 1% loss has a worst p99 of 95 to 101 ms, against 96 to 98 with the previous transport in the same build. Its p99.9 in that office
was a second round trip in 3 of 6 runs, against none; with so few grants that is one or two requests, and the cause was not found. During uploads on 1 Gbit/s the
worst p99 was 109 to 117 ms, against 109 to 192 for `33e25ab`. A profile of those uploads has 6.5 s in `wan`, down from 9.4, nearly all from pooled pages in the sender.

Against `33e25ab`, with one alternating pair on each of three such machines, at `b8a72b6` and with 1.5 to 20% of stolen CPU time:

| | `33e25ab` | New |
|---|---|---|
| `crunch`, 0.1% loss, worst p99, ms | 96.5, 97.0, 97.0 | 100.6, 98.6, 95.0 |
| `crunch`, 1% loss | 97.3, 97.0, 97.5 | 105.5, 97.8, 96.5. The first had 20% stolen, against 5% |
| Shared with Reno: 24 MiB durable | Six uploads did not end in 110 s, three times | 3.0 to 5.9 s; 17 of 18 under 5 s |
| Shared with Reno: worst grant p99 without; with uploads, ms | | 175 to 217; 331 to 420 |

The fault tests pass at a policer, and on shared links with a process for each test. In one process, five clusters' flows share one router, which
already needs two cores for one cluster, and one cluster lost its quorum for up to 40 s while loading.

## Other changes

| Change | Gain |
|---|---|
| The base round trip rises only while nothing is limited, or after a minute | After a drop to a tenth of the capacity, simulated messages are back at 6 ms within 3 s. They had gained 100 ms for 100 s |
| Pings only in doubt; no repeats and lazy acks on an idle link without loss | 650 to 50 kbit/s in the busiest direction; 32 with fewer Raft messages |
| A second repeat above 0.5% loss | Echo p99 at 1% loss and 500 messages a second: 133 to 85 ms |
| An old capacity is passed faster | A machine that was busy at its start had left a belief of 37 Mbit/s, and the first upload crawled there for 2.5 s |
| `TCP_MAXSEG` of 1,220 | TLS's first flight no longer vanishes at an MTU of 1,400 |

Wrong guesses:

- **"On TCP the kernel's control suffices."** One unpaced connection filled the queue, and echoes took 0.7 to 2.7 s. It is paced too, with its own estimates.
- **"TCP wins a comparison if it is nearly as fast."** At a policer it always is, and BBR's probing then cost echoes 460 to 950 ms. It must be clearly faster.
- **"A search finds a policer's rate."** It finds the burst. Only samples with a queue or a loss count.
- **"Heavy loss should slow urgent traffic."** At 30% loss that built a backlog of seconds. It now yields only while it is the one that is limited.

## Left open

- Taking a share from a window-based flow lengthens its queue; no design in the table avoids that. Beside BBR, locks are slow with or without an upload.
- At a policer the split is nearer to 3:1 than 2:1, in our favor against Reno and against us beside BBR, and a transfer that is alone gives up 40%.
- UDP that is shaped by a queue, without loss, is never compared with TCP.
- The 16 connections that replace blocked UDP hide a policer's losses from the controller.
