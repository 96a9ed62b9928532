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

## The emulator was late

"Forwards 1 Gbit/s" above held for one link. A replica sends each 24 MiB asset to two peers, as runs of up to 64 KB in one system call. The kernel cut those into datagrams
for the TUN device, and the router read and wrote each with a system call of its own, all writes under the mutex of one `os.File`. It fell behind during every transfer,
and the replicas' urgent datagrams waited in the same queue. Nothing measured that, so it counted as the product's.

The device now takes and returns whole runs (`TUN_F_USO4`). A link still charges and loses each datagram by itself, and cuts a run after 0.5 ms, so that a slow link
does not deliver bursts. Writes take no mutex, and the process has a Go processor for each sleeping link. These were changed together; their separate gains were not measured.

The same server, `eb6fd39c`, under `mixed --scale studio --packet-links bbr --loss 0.1`, in alternating runs on an otherwise idle 32-core machine:

| | Late emulator | Corrected |
|---|---|---|
| Grant p99 in c, ms | 854, 324, 297 | 132, 139, 122 |
| Grant p99 in a; b, ms | 309, 200, 150; 368, 212, 173 | 98, 93, 88; 108, 102, 99 |
| Grant p50 in c, ms | 119, 94, 91 | 87, 87, 87 |
| Delay of urgent datagrams to c beyond the link's, p99, ms | 115, 58, 55 | 2.9, 8.0, 4.5 |
| Upload and push 24 MiB in c, p50, ms | 1,245, 1,049, 1,057 | 723, 735, 754 |
| Cores of the emulator | 1.1, 1.0, 1.0 | 0.8, 0.8, 0.8 |
| Its own lateness at p99: read; delivery, ms | Not measured | 0.5; 0.4 |
| Stolen CPU time, % | 11.4, 3.4, 1.0 | 0.5, 0.7, 0.4 |

**This is a correction of the measurement, and no gain of the product.** The late emulator's runs also had more time stolen; the last pair is the fairest.
Every earlier figure with large uploads on packet-level links includes the error, so comparisons between them decide nothing. [Where the time goes](where-the-time-goes.md) has the new baseline.

The emulator now measures itself in two ways, because a link cannot see the time that a packet waited in the device before it was read: a probe datagram every 10 ms, and the
delay of each delivery after its arrival time. A run on reserved cores is void if their p99s add up to over 5 ms. TCP is still forwarded packet by packet, so a fast TCP transfer
may void a run.
