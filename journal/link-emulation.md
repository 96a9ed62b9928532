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

## The proxy hid the real limit

The table's last verdict was a wrong guess. A proxy terminates TCP, so the kernel saw a link with no delay and no loss, and congestion
control never ran. The headline of 92 to 97 ms came from that. Packet-level links now stand beside the proxy:

| Option | Why not, or why |
|---|---|
| `tc netem` between namespaces | Kernels without `sch_netem` cannot run it, and a test could not cut a link from Go |
| A namespace per replica, joined by a router in user space | Every client would have to cross into each of them |
| One namespace and one TUN device (chosen) | A link is an alias address. The router swaps each packet's two addresses, which leaves its checksums valid, so the replicas still listen on loopback |

It reproduced the known figure of `5ce105f`: a grant p99 of 361 ms with BBR and 0.1% loss, against 348. The router takes about one core at
the studio's lock rate, and forwards 1 Gbit/s. A private namespace may select only the algorithms in `tcp_allowed_congestion_control`,
so the loss-based one here is Reno, and CUBIC needs separate machines.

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
