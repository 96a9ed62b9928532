# Feed fan-out

## Problem

8,000 lock changes a second must reach 1,800 watchers (18,000 at ten times the scale) within 500 ms, without
slowing grants. One write per change and watcher would be millions of system calls a second.

## Setup

One replica with `GOMAXPROCS=8` and a throwaway HTTP driver: 4,000 grants and 4,000 releases a second over 1,000
directories, for 6 s. A tenth of the watchers follow the whole scope, and the rest one directory. 600 and 6,000
watchers are one replica's share of 1,800 and 18,000. "Visible" runs from sending a release to a sampled watcher
decoding it. Variants alternated, three runs each. The 32-core machine ran other jobs at a load of 25 to 215,
so only large differences mean anything.

## First design (e1d9324)

Changes were coalesced for 100 ms. Each filter had a linked list of events, encoded and compressed once. A watcher
more than 2 s behind abandoned the list and read the change index, where each file appears once.

| Variant | Watchers | Replica CPU, cores | Visible p99, ms |
|---|---|---|---|
| As built | 0 | 2.5, 3.3, 2.2 | |
| As built | 600 | 3.0, 3.6, 1.9 | 279, 228, 640 |
| Encoding per watcher | 600 | 4.1, 4.6, 2.4 | 624, 246, 947 |
| No coalescing interval | 600 | 3.8, 3.2, 1.8 | 66, 86, 506 |
| As built | 6,000 | 4.2, 4.0, 1.8 | 407, 336, 1,091 |
| All watchers woken at once | 6,000 | 4.5, 3.3, 1.9 | 201, 480, 1,314 |

In the third round the machine was starved and no variant kept up with the offered rate.

- Sharing the encoding saves about one core at 600 watchers.
- Without the interval, releases show sooner, and the bytes sent rise from 11 to 15 MB/s because smaller events
  compress worse. The CPU difference was lost in the noise. The interval stays because it bounds the writes per
  watcher at ten a second, whatever the rate of changes.
- Waking 64 watchers per millisecond was meant to keep grants from queueing behind thousands of goroutines. These
  runs show neither a gain nor a loss. It stays, limited to 100 ms per batch, and is unproven.

## It did not recover from overload

The full `crunch` benchmark overloaded the replicas for a few seconds, after which releases became visible 52 s
late at the median. Reading the index was meant as the cheap path for a slow watcher, and it is, for one. But it is
private: a read from Pebble and an encoding per record and watcher. When all watchers fall behind together, each
scan makes the next one later and longer. The steady-state runs above could not show that. A failover would, because
it makes hundreds of watchers resume from a cursor that is a few seconds old.

## Second design

Falling behind must not make a watcher more expensive.

1. One history of batches, up to 30 s or 250,000 files, replaces the lists. Current, lagging and reconnecting
   watchers all take shared encodings from it.
2. Before the history, a directory watcher scans the records under its prefix, unless they outnumber the commands
   since its cursor.
3. Pages of the change index end at multiples of 1,024 in the sequence and are cached, so whole-scope readers with
   different old cursors share all but their first and last pages.
4. Watchers without a cursor that arrive during one encoding of the live locks share the next.

600 watchers connect 4 s into a 10 s run, with the cursor of its start. The best possible p99 is therefore near 4 s.
This isolates item 1; item 2 has tests but no measurement of its own.

| | Visible p50, s | Visible p99, s | Last event after the load ends, s | Replica CPU, s |
|---|---|---|---|---|
| First design | 8.7, 10.9, 9.8 | 10.9, 14.9, 12.3 | 1.1, 13.3, 2.4 | 45, 62, 44 |
| Second design | 0.11, 0.11, 0.12 | 4.0, 3.9, 3.9 | 0.1, 0.1, 0.1 | 29, 26, 23 |

Item 4: 100 simultaneous watches of 50,000 live locks took 0.5 s of CPU in all.

`changes` at first shared the pages but not their encoding, and returned one page per request. It fell behind in the
same way. It now shares the encodings too, and joins pages up to 50,000 records. 100 readers of the whole scope start
together, with cursors 9 to 10 s old, while the load continues for 8 s (machine load 120 to 155):

| | All have a current view after, s | Replica CPU, s | Slowest grant, s |
|---|---|---|---|
| Encoding per request | 16.8, 20.8, 15.8 | 60, 57, 63 | 0.7, 0.7, 0.7 |
| Shared encoding | 3.4, 3.8, 3.0 | 40, 38, 40 | 1.7, 1.2, 1.6 |

The slowest grant got worse. One driver process both timed the grants and decompressed the 100 replies, so that may be
the driver; it was not investigated. 100 simultaneous requests without a cursor, for 50,000 locks, went from unfinished
after 6 s and 17 s of CPU to 0.5 s and 0.3 s of CPU.

Steady state, on a later build of the whole server, at a machine load of 73:

| Watchers | Replica CPU, cores | Visible p50, ms | Visible p99, ms | Sent, MB/s |
|---|---|---|---|---|
| 0 | 1.9, 2.4, 1.9 | | | |
| 600 | 2.0, 2.2, 2.3 | 111, 107, 108 | 188, 133, 187 | 11 |
| 6,000 | 3.3, 3.1, 3.1 | 132, 140, 150 | 257, 322, 335 | 112 |

## Compressing once

A gzip stream per watcher would compress the same bytes for each. One gzip member per event shares the work, but
Go's reader looks for the next member's header before it returns the end of the current one. So an event is a run of
DEFLATE blocks that ends on a byte boundary, and each connection adds only a header and a running checksum, which it
combines from the events' checksums without reading their text.
