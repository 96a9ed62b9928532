# Releases reach a watcher in time, or its stream ends

## Problem

Under mixed traffic, releases reached watchers after more than 5 s while their streams stayed open. The feed checked only
that the replica applied the log. Three delays were invisible: the publisher's, that of one stream's writes, and the kernel's
send buffer, which accepts megabytes. A large change also stood in front of every later release.

## Deadline

After each read barrier, the state's cursor covers everything committed before it. That cursor is due 4 s after the previous
barrier began. If the history has not reached it, all streams end. Otherwise those end that are still sending an older change.

| Option | Verdict |
|---|---|
| A shorter write timeout | It misses a client that reads steadily but too slowly, and a late publisher. |
| Compare each watcher's position with the due cursor | A watcher without changes is not woken, so its position is old. It marks what it is sending instead. |
| Apply the deadline from the first byte | A client on a slow link would never finish its first view. The deadline and `TCP_NOTSENT_LOWAT` begin once the stream has been current. |

## Large changes

| Option | Verdict |
|---|---|
| Send small changes early, and again in order | Versions would fall within a stream. |
| A second queue per watcher | Removing superseded records needs an encoding per watcher. |
| The publisher spreads the files over batches, and holds the cursor before them | Built. Encodings stay shared. |

One whole-scope watcher whose connection takes 700 KB/s; a one-file change follows the large one by 50 ms. Three alternating runs:

| Files | Before: the small change; the large one, ms | After |
|---|---|---|
| 20,000 | 504, 511, 520; 554, 562, 570 | 131, 126, 124; 987, 986, 977 |
| 100,000 | 2,664, 2,699, 2,711; 2,714, 2,750, 2,762 | 248, 294, 266; 2,659, 2,895, 2,649 |

The price: the large change itself takes up to 2 s also on a fast link, a watcher sees it in parts, and a stream that
resumes during it waits for its end before the first event. On a link slower than the spreading, later changes still queue.

## A test that failed at times

Two watchers with old cursors sometimes shared no page: 1 run in 100 here, and 1 in 4 on an overloaded machine. The test was
right. Both missed the page cache at the same moment, and each built the page in a scan slot of its own, so a reconnect storm
did the work up to once per slot. Readers of one page now wait for one build, as those of the live locks already did.

## A cursor that fell

A watcher that joined during a large change got the live locks at the state's cursor. The next small change reached it in a shared event,
whose cursor was still before the large change: 1-10 after 1-12 in the test. A stream resumed from there repeated the large change, with locks
that had ended before the watch. Holding the cursor back is right only for watchers that are in step. One that is ahead of a batch's start
now gets an event of its own, without the records that it has. That lasts at most as long as the spreading.

## The spreading was the p99

In `mixed`, the release of 20,000 files is over a tenth of all releases, so it alone sets the p99. Its 2,000 files per batch took 1 s, which matches the 1.1 to 1.2 s that
[an idle machine measured](where-the-time-goes.md). Batches now follow each other after 20 ms while files are delayed, so they take 0.2 s.
[In simulated time](gains-by-reversion.md#in-simulated-time), the last record reaches a watcher after 283 ms, against 1,003.

Batches of 10,000 files were tried first. An event has at most 5,000 records in order of version, so a later small change came last, and a test failed.

The target of 0.5 s counts from the send, and such a release is a staged command. By arithmetic it cannot meet that in office c: three trips are 243 ms, 32 pieces 64 ms, and evaluation and preparation about 200 ms
of CPU time. Splitting it into small commands would end its atomicity. Deriving the markers in the apply would still leave 20,000 random ids in the stored reply. Neither was built.
One run without the bulk edit, at a quarter of the rates and a machine load of 143, had a p50 of 253 ms and a p99 of 838, with grants at 375. It does not show what an idle machine does.
