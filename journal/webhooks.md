# Webhooks

Build systems had to poll the push log, and could not follow locks or retracts at all. The constraints: in order and at least once across a failover, no request
waits for a receiver, nothing on a grant's path without a webhook for locks, and 4,000 lock requests a second with one.

## Where the events come from

| Option | | |
|---|---|---|
| The lock feed's change index | It keeps only a file's newest record, so a grant and its release between two reads vanish | Not built |
| A queue per webhook | Each grant writes once per webhook | Not built |
| One log of all events | A flood of locks expires pushes, a webhook for pushes scans locks, and pushes are stored twice | Not built |
| One log per type, merged when read | A position is the command's sequence number and the operation's index, so it orders all logs | Chosen |

The push log's code became `state.EventLog`. Two flags in the repository's settings turn the other logs on. Every write has the settings in its read set already,
so a grant that races the addition of a webhook conflicts, and is evaluated again with its event.

A webhook has one cursor per log. With a single one, a gap in the lock log would be found again at each older push.

## Delivery

- The leader sends. Fencing a deposed leader is not needed: each sender waits for an acknowledgement before its next message, so first arrivals stay in order.
- Cursors are committed once a second, beside the sender. A commit per message would allow 15 messages a second at a round trip of 66 ms.
- A sender that has caught up polls every 100 ms. A subscription would run on the goroutine that applies the log, for every command of every repository.
- Lock changes go in batches, since a receiver that takes 50 ms accepts 20 messages a second. Batches differ after a failover, so each change has its own id.
- A restore reuses sequence numbers. An id has the epoch in which its event was committed, so a receiver drops repetitions and keeps new events.
- Past the limit the oldest events go, and the receiver gets a notice. Refusing locks instead would let a dead receiver stop the studio. A failing webhook is never disabled.

**A wrong guess.** Batches first had up to 2,000 changes, of about 325 bytes each. A receiver with a smaller body limit would have refused the same batch forever. The limit is now 1,000, and a status 413 halves it.

## Measurements

The machine had 32 shared cores and a load average of 135 to 325, so latencies show mostly the load.

| `BenchmarkGrant`, a grant and its release, three alternating runs | µs | Allocations |
|---|---|---|
| No webhook | 146, 71, 90 | 162 |
| A webhook for pushes | 95, 66, 86 | 162 |
| One for locks, with its sender and receiver in the process | 90, 76, 106 | 198 to 206 |

The grant of `access.BenchmarkGrant` has 167 allocations, as before webhooks.

`causal-bench crunch --lock-rate 4000 --duration 15s --watchers 10 --cores 0` ran with a webhook for locks. The receiver verified each signature, checked that each file's grants and releases
alternate, and answered after 50 ms. No run had a wrong answer, a repetition or a change out of order. The delay is from a timestamp in whole seconds, so it is up to 1 s too high.

| Receiver | Lock requests/s | Changes; most in a second | Longest delay | Leader's cores | Grant p99 in the worst office |
|---|---|---|---|---|---|
| Working, batches of 2,000 | 4,821 | 81,332; 5,540 | 1.7 s | 2.12 | 0.5 s |
| No webhook | 5,041 | | | 1.64 | 1.5 s |
| Answers 503; void | 5,372 | | | 1.68 | 2.9 s |
| Working, batches of 2,000 | 4,882 | 88,432; 5,014 | 2.2 s | 1.87 | 1.3 s |
| No webhook | 4,844 | | | 1.87 | 0.6 s |
| Working, batches of 2,000 | 4,872 | 84,428; 5,488 | 1.7 s | 1.85 | 0.9 s |
| No webhook | 4,782 | | | 1.83 | 0.3 s |
| Answers 503 | 4,835 | | | 1.93 | 0.7 s |
| Working, batches of 1,000; void | 5,727 | 78,644; 4,778 | 3.9 s | 1.54 | 4.7 s |
| Answers 503; void | 6,120 | | | 1.20 | 8.3 s |

A run is void if the replicas fall too far behind. Only runs with a webhook were void, so three pairs then ran at the same time, one without a webhook and one with a receiver that answers 503.
All six were void at a load above 310, with a p99 of 14.5, 7.4 and 2.9 s without, and 10.9, 8.3 and 4.4 s with it. That does not resolve a small effect on latency; an idle machine must.

One request for 200,000 paths of 150 bytes and its release gave 400,000 changes, of which the last arrived 7 s after the release.
