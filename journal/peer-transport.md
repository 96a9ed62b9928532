# A peer transport for long, lossy links

## Problem

The headline of 92 to 97 ms held only through a proxy that terminates TCP. With [packet-level links](link-emulation.md), commit
`5ce105f` gave a grant p99 of 361 ms in the worst office (BBR, 0.1% loss, lock requests alone). One ordered TCP stream has three
faults there: a lost packet holds everything behind it for a round trip, a loss-based control carries under 1 MB/s, and BBR
shrinks its window to four packets every 10 s.

## Designs

| Design | Verdict |
|---|---|
| One TCP connection | The old design. Kept for links under 5 ms, where it is cheapest |
| Repeats over 16 TCP connections | Built. Kept as the fallback where UDP is blocked |
| Repeats in UDP datagrams | Built. Chosen |
| QUIC (`quic-go`) | Not built. Its streams and datagrams are under a loss-based control that cannot be replaced |
| Erasure codes in place of copies | Not built. After compression the log takes under 1 MB/s, so three copies are cheap, and a code must wait for its block |
| A relay through the third replica | Not built. [Moving the leader](one-cut-link.md) covers a cut link, and gives shorter trips than a relay |

Both built designs share one protocol and differ only in what carries a packet, so a connection changes between them without losing a byte.

`go test ./internal/consensus/peer/wan -bench` on 4-core virtual machines, over 81 ms and 1 Gbit/s. One run per cell, as Reno / BBR.
The echo is 2,000 messages of 500 bytes a second.

| | One TCP connection | 16 TCP connections | UDP |
|---|---|---|---|
| Echo p99, no loss, ms | 83 / 83 | 83 / 84 | 83 / 83 |
| 0.1% loss | 4,661 / 316 | 98 / 89 | 83 / 85 |
| 1% loss | 11,168 / 372 | 676 / 183 | 85 / 85 |
| 1% loss in bursts of 5 | 8,919 / 325 | 289 / 284 | 85 / 85 |
| 12 Mbit/s, which fits the messages once but not twice | **83** / 1,248 | 111 / 379 | 144 / 120 |
| 256 KiB after a quiet minute, one way, 0.1% loss, ms | 1,272 / 337 | 353 / 164 | 53 / 58 |
| Bulk at 0.1% loss, MB/s | 0.6 / 24 | 14 / 81 | 82 / 105 |
| Its first 24 MiB on a new connection, s | 31 / 1.7 | 5.5 / 2.1 | 1.1 / 1.0 |
| Echo p99 beside it, ms | 4,288 / 350 | 131 / 382 | 160 / 116 |

Reno on one connection wins on the narrow link without loss: repeats keep probing for room there, and each probe builds a queue.
The last three rows precede the receiver's pages, below.

## Where the encryption is

The first plan was to encrypt datagrams, with DTLS or with keys exported from the TLS connection. Both add a second security
protocol. Putting the new layer *below* TLS, where TCP is, needs none: `crypto/tls` and `net/http` run unchanged on a `net.Conn`, a
repeat costs no second encryption, and a forged packet can do what a forged TCP segment can, which is to end the connection.

## Each change by itself

| Change | Gain |
|---|---|
| Datagrams with repeats | The table above |
| A second repeat only after two losses close together | Bytes sent per byte written, in the simulation: 2.1 without loss, 2.4 at 0.1% and 3.1 at 1%, where always three copies cost 3.1 |
| Zstandard over the whole Raft stream | From 2,276 to 337 bytes per grant from the leader to a peer, counting the commands of refused requests. Packets fell from 7,100 to 2,900 a second. A command alone is too short to compress; the gain is from the grant that a release repeats, and from the reply that repeats its grant |
| Fewer and smaller Raft messages | From 337 to about 225 bytes per grant; see [bytes per command](bytes-per-command.md) |
| Pages in the receiver, and one wake-up per 64 KiB | Beside a 1 Gbit/s transfer on 8 cores, echo p99 went from 147 and 238 to 94 and 100 ms, and the transfer from 100 and 81 to 109 and 110 MB/s. At 200 Mbit/s, from 99 to 88 ms. Joining blocks after a gap had copied megabytes on the goroutine that delivers every datagram |

## Congestion control

A rate per kind of traffic, set by the queueing delay, because random loss says nothing about capacity. The figures are from the
package's simulation in virtual time: messages beside two endless transfers, as the p99 delay that the messages gain.

| Step | 1 Gbit/s | 200 Mbit/s | 40 Mbit/s | First transfer |
|---|---|---|---|---|
| A gain that doubles with the time since congestion | 16.5 ms | 19 ms | 17.5 ms | 91 ms |
| A gain that is least near the last capacity, and at most a quarter per round trip | 6.5 | 4.8 | 50 | 29 |
| A reduction that also drains the queue | 6.5 | 4.8 | 22 | 29 |
| A smoothed delivery rate, and the highest capacity of an episode | 5.3 | 4.8 | 5.3 | 29 |

The link is 96 to 98% full in the last row. Wrong guesses on the way:

- **"Connections that share a rate share it evenly."** The first to wake took the whole burst: 97 against 4.7 MB/s. Each now sends for a turn of 250 µs.
- **"Letting the base delay drift up prevents starvation."** With a time constant of 5 s, a transfer sat at its floor for 15 s behind
  another sender's queue. It now yields three times in a row at most, and the base is the lowest sample of a 2 s window. That window
  then swallowed the transfer's *own* queue on a slow link, which is the 50 ms above, until reductions drained it.
- **"One late interval means congestion."** On a busy machine a pause of the process ended the search for the capacity at 10 MB/s, and
  24 MiB took 2 s. The capacity is now believed only from the second congested interval.
- **"A floor of 0.1 MB/s is only ever reached on a bad link."** On a starved machine a pack download sat there for 35 s. Delay alone now
  cannot push bulk below an eighth of the link's recent peak; loss still can.
- **"One echo tells a long link from a short one."** Bulk connections are dialed in bursts, exactly when a machine is slow. On loopback
  under load, 126 of the leader's connections used packets, each with its own UDP socket. The lowest of three echoes changed nothing.
  Remembering that an address has once been near brought them to 0; the three echoes remain for the first dial.

## Left open

- Beside other traffic, bulk transfers starved. [Sharing a link](shared-links.md) replaced the three reductions and the eighth of the peak, and batched the system calls.
- Over TCP with BBR, a bulk transfer still builds a queue, because the kernel sends what the lanes hold in bursts of its own.
