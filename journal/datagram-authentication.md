# Authenticating datagrams

## Problem

Package `wan` sat below TLS and trusted its own headers, on the theory that a forged packet can only end a connection, as with TCP. One wrong bit in an
acknowledgement did worse. The sender dropped bytes that had never arrived, and the stream stood still for good. Keepalives flowed the other way and
pings used the other connection, so the follower had no quorum while the leader called it reachable. Any datagram with the right id also moved the reply address.

## Options

| Option | Verdict |
|---|---|
| A checksum | It stops accidents only. Not built |
| QUIC or DTLS in place of the packet format | It replaces the transport, which is a larger decision than this fault. Not built |
| AES-GCM over each packet | Its nonces would be ours to manage, and the payload is already encrypted. Not built |
| HMAC-SHA256 with keys from the TLS exporter | Kept. Two calls of the standard library, no nonce, and 16 of 1,232 bytes |

The tag of a full packet takes 1.2 to 1.5 µs at each end (three runs on a busy AMD EPYC machine), or about an eighth of a core at 1 Gbit/s. Throughput on a link
was not measured again.

A tag does not stop a copy. Copies would hide losses from the rate control, so each packet number counts once.

No tag can cover a datagram's source, because a NAT rewrites it. Requiring the TCP connection's IP address would fail behind a NAT pool, and leave the port open.
So the accepting end reports the source of a ping in its answer, and uses an address only when a later ping names it.

There are no keys during the TLS handshake, which therefore stays on the first TCP connection. By reading, a new connection starts to use UDP about one round trip
later than before. Raft's streams and the pooled bulk connections pay that once.

A failure on a loaded machine: while one end had no keys yet, the other took its unanswered pings for blocked UDP and opened 15 more lanes, on which neither end
accepts an untagged packet. The stream starved. Those lanes now wait until both ends have keys.

## Stalls

Authentication removes this cause, but a middlebox or another bug can stop one direction too. The keepalive byte became the count of bytes read. The sender
counts reports without progress rather than time, so a paused receiver is left to the existing timeout.

Dropping pings while the other stream is stalled would let leader placement route around it. But without heartbeats the leader sends no entries, so nothing would
ever show that the stream works again. The stall changes only the reported status.
