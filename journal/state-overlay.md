# An overlay in front of Pebble

## Problem

Apply took 45 to 60 µs per command at 7,000 commands a second, on the one goroutine that every request waits for. Each command made five
inserts into Pebble's memtable and copied a path in two copy-on-write trees. Each run committed a batch and opened a snapshot. The copies
were a tenth of all garbage, so Apply was also the goroutine that assisted the collector.

## Options

| Option | Verdict |
|---|---|
| Write to Pebble in Apply, with a cache of decoded files and a map of recent versions | The design up to `f2d6d66`. 3.2 s of CPU in 10 s of `crunch` |
| Commit the batch on a second goroutine | Not built. It saves no work, and views would wait for it |
| A copy-on-write tree of recent writes | Not built. It keeps the copies |
| A hash table that only grows, with a sequence number on each write | Chosen, `f040c79`. 0.85 s in Apply, and about 0.5 s of merging in the background |

A view is a base, the overlays and a sequence number, so publishing one copies nothing. The overlay replaced the file cache and the map of
recent versions. It also removed a special case: a checkpoint inside a log entry had needed a count of partly applied commands on disk.
A merge stores only each key's last write, so a lock that comes and goes within two seconds never reaches the table of held files.

Scans pay for it. They sort an overlay's table on demand and share the result. The first form derived the change index for every page of
changes, which took 0.85 s of a replica's CPU when 300 clones reconnected; such a scan now reads the base first.

A review found one fault before it shipped: after a failed Apply, the flush at shutdown stored part of the run.

## Request ids

Outcomes were expired by deleting them one by one through the log. A 30-second benchmark never reaches that, but at crunch it would be two
million deletions every five minutes, each compared with a read from Pebble. They are now stored by period, and one write ends a period.

Outcomes are most of what Pebble writes. `BenchmarkGrantAndRelease`, two million pairs, one run each:

| Layout | Bytes written per pair |
|---|---|
| The outcome under its request id | 2,387 |
| A marker under the id, and the outcome under its sequence number | 2,222 |
| Also compacting level 0 at 8 sublevels in place of 4 | 1,652 |
| Also ending files around the tables that grow at their end | 1,502 |

The last two rows also had compactions for dense tombstones off, which alone made no difference and was not kept. The guess was that
ascending keys would not be rewritten at all. They gained 7%, because the files and the markers, which are in random order, dominate.
