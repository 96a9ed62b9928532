# Emulating office links

## Problem

`causald dev --rtt`, the fault tests and the benchmark need delay, rate limits and cuts between
processes on one machine.

| Option | Why not, or why |
|---|---|
| Delay inside the peer transport | It ships a fault switch in the server, and misses the TLS handshake and TCP back pressure. |
| `tc netem` | It needs root and Linux, and the README's first command must need neither. |
| A TCP proxy per directed link (chosen) | The server is unchanged. The proxy cannot lose or reorder packets, which the simulation covers. |

A cut stalls connections and delivers their bytes when it ends, as a real outage does. Closing them
would tell the replicas about the cut at once, and hide every missing timeout.

## Precision

The target for a grant is one round trip plus 10 ms, so the proxy's own error matters. Mean excess
over a 33 ms one-way delay in `BenchmarkOneWayDelay`, 90 messages per run, three alternating runs on
a busy 32-core EPYC machine:

| Sleep | Excess |
|---|---|
| Go timer | 0.52, 0.42, 0.45 ms |
| Go timer, then `select(2)` for the last 1.5 ms (chosen) | 0.43, 0.24, 0.25 ms |

The gain is about 0.2 ms per hop, less than the 1 ms that the poller's resolution suggested. It
costs a blocked thread per connection for that last part.

## Ports

Parallel test packages each need 50 ports that stay theirs while a replica is down. Asking the
kernel for free ports and closing them races with other tests and with outgoing connections. So a
cluster takes a range below the ephemeral ports and keeps one port of it bound as a lock.

A new three-replica cluster is ready in 0.18 to 0.20 s, or 2.3 s with links of 66, 81 and 140 ms.
