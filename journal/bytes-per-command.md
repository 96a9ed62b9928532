# Bytes per command between replicas

## Problem

A grant and its release took about 1,000 bytes to each peer, and the target is 250. `TestPeerTrafficAtPeakLoad` counts what the core adds: it sends 7,000 commands/s of
30 bytes to three offices in the simulation, and charges 4 bytes per frame and 22 per TLS write. On `5ce105f` the leader sent 153 bytes per command, so headers were four
fifths of the traffic. Nearly every command had an append of its own.

## Each change

The link is a to c, and a leads. The simulation is deterministic, so each row is one run. The rows after the second switch single changes on, on top of the second.

| Change | Leader to follower: bytes; writes/s | Follower to leader: bytes; messages/s | Latency at c: p50; p99 |
|---|---|---|---|
| `5ce105f` | 153; 6,090 | 111; 7,191 | 83.6; 84.7 ms |
| Identities only in pings, and a session tag of 4 bytes | 108; 6,199 | 62; 7,425 | 83.6; 84.7 ms |
| Short encodings of appends and acknowledgements | 87; 6,199 | 46; 7,425 | 83.6; 84.7 ms |
| Those, and no echo of a follower's own batches | 73; 6,199 | 46; 7,425 | 83.6; 84.7 ms |
| Those, and the durable index on appends (echo kept) | 85; 5,670 | 47; 7,235 | 83.6; 84.6 ms |
| One acknowledgement per log write | 109; 6,185 | 38; 3,147 | 83.6; 84.7 ms |
| The leader paces at 1 ms | 59; 1,789 | 38; 3,073 | 84.2; 85.7 ms |
| Followers pace at 1 ms | 86; 4,440 | 43; 4,458 | 84.0; 85.3 ms |
| All but pacing | 72; 5,709 | 36; 3,109 | 83.6; 84.6 ms |
| **All, with pacing at the leader** | **37; 1,000** | **35; 3,065** | **84.2; 85.6 ms** |
| All, with pacing everywhere (commit `19db676`) | 34; 999 | 25; 1,863 | 84.6; 86.3 ms |

Pacing at the leader halves the rest for 1 ms of the p99. Pacing at followers too saves 3 more bytes for another 0.7 ms in the farthest office, so it was removed.
The durable index gains little alone, because it has no append to ride on until appends are paced; with pacing it saves 790 writes/s.

The result is two thirds of the command plus 17 bytes, so 250 bytes per grant and release allow commands of 160 bytes on average. Barriers and the headers of packets are not
in these figures. CPU time per command on loopback, where nothing is paced, did not change measurably: 172, 199 and 199 µs before and 220, 208 and 152 µs after, on a busy machine.

## Not built

| Option | Why not |
|---|---|
| Append only when the leader's previous write has ended | It batches without a timer, but a slow disk at the leader would then delay the followers' writes too |
| A shorter batch header | Most of the remaining 17 bytes are batch headers, but they are part of the log's format, and a shorter process id could give one process another's results |
| Omit repeated fields within a connection | At 1,000 messages/s that is about 1 byte per command |

## The risk in omitting batches

A follower that has given a batch up, because it lost its quorum, cannot decode an append that omits it. It drops the append like a lost one. The leader omits batches
only the first time that it sends an uncommitted entry, so the repetition is complete.
