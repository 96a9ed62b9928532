# Locks that nobody was told of

## Problem

Cut c off, run `git lfs lock f` there, and get an unknown outcome. `git causal unlock f` finds nothing. After the heal, the link delivers the
forwarded grant and `f` is held, 11 times of 11. The guarantees listed that as a limit. [Late requests](late-lock-requests.md) covered only
requests that had not been evaluated yet, and only after a real release.

## The fault test's exit status 1

One run on separate machines had ended with 200 refusals for a lock "which was not live", and had saved nothing about the file. So `crunch`
first learned to save each reported file's requests with their attempts. Then 33e25ab ran on four machines, 66, 81 and 140 ms apart with 0.1% loss:

| Faults | Rate factor | Wrong answers |
|---|---|---|
| 400 s: 25 partitions of 4 to 5 s, pauses and power losses | 4 | 0 |
| 270 s: 47 one-way partitions of 1.9 to 2.6 s | 4 | 0 |
| 260 s: 31 one-way partitions of 1.6 to 1.7 s | 1 | 0, and no unreported lock after 368 refused repetitions |
| 170 s: two one-way partitions of 33 s that **also cut the driver off** | 4 | 738 on two files. Six more files kept an unreported lock to the end |

My guess had been a forwarded grant, and the first three runs looked for one. That is rare in `crunch`, whose clients repeat their request:
if the repetition is granted, the first attempt conflicts. The saved history of one file shows the real cause:

| Seconds | Event |
|---|---|
| 14.9 | artist11 sends a request to c. The partition holds it in the driver's TCP buffer |
| 44.9 | The client gives up and closes the connection. Its repetition at a is refused as held |
| 68.8 | Refusals begin, 30 s after the heal, as TCP's backoff would have it. c has granted the free file to a client that is gone |
| 111.8 | A later request of artist11 returns that lock |

The checker excused a lock id that no grant ever returned, but not one that a later grant returned. So it was right by accident, about a
lock that blocked others for 43 s. The other file's did so for 89 s. The faults of the original run are not known, so this is a cause with the same symptom.

With the fix, 480 s with those two partitions, four more, two pauses, power losses of one and of all, and a lost disk gave no wrong answer.

## Options

| Option | Verdict |
|---|---|
| Confirm each grant in a second command, and expire the others | A replica that dies after its reply leaves a lock that its user has and nobody confirmed. Expiring it gives the file two users |
| A deadline in the command | Apply reads no clock. It also does nothing for a grant that committed at once, and whose answer was lost |
| The leader drops old forwarded batches | It misses the same case, and the log of a cut-off leader |
| A local record of each reply, for use after a crash | With a sync it delays every grant. Without one, a power loss makes a reported lock look unreported |
| The leader rewrites a fence of an unreachable replica, which its grants require | Built. A conflict only makes a live request evaluate again. It needs nothing of the cut-off replica |
| The receiving replica withdraws what it could not report | Built. It is the only one that knows, and it covers every way to commit |

Either alone is not enough: without the fence the lock appears for a moment after the heal, and without the withdrawal a one-way partition leaves it.
The withdrawal first rewrites a fence of the user, not of the replica, or each Ctrl-C would send everyone's grants round again.

Staged requests need nothing more, since their last command compares the whole read set. Neither does the wait queue, which grants nothing and whose entries lapse.

## Never withdraw a lock that its user knows of

A lock that committed just before a partition is live for all of it. Its user may see it in a list at another office and work for an hour.

| How the user learns | What stops the withdrawal |
|---|---|
| A new lock request, or a repeated request id | It writes a marker per user and hash of the file. It took one trip before too, for its barrier |
| A list, a check or a chain at another replica | A marker per user, written in place of the barrier, and only if that user has had a grant at another replica since the last one |
| The same at the granting replica | A sequence number in memory, so the usual user never writes |
| A push of an edit | The file has another link |

A flag in the lock would be exact, but clearing it rewrites the file's record and so reaches every watcher. The marker per user errs towards keeping:
any list counts for all of that user's locks. The feed does not count, since it shows the withdrawal too.

A grant gains two resident keys in its read set and one write. Their cost was not measured: the machine had a load of 50 to 220.

## An unlock that finds nothing

It now sends a cancellation, which writes the record of a release for each named file, or one for the scope if a pattern or `--all` is given. It also rewrites the
user's fence, for grants in flight. Its reply lists the user's locks, so that one which committed since the command's own list is released too.
That is one more trip, and none when every named file is held.

## The checkers

The model may end a lock only if an unknown attempt took it and its user was shown it by no reply. With a free choice the search would try every
subset of the unknown attempts, so it withdraws only when a step needs that, and only a lock that some reply has shown.

The artists list locks all the time, so no rule about them could demand a withdrawal. New clients make single attempts and never list.

A test that sent a request and closed the connection at once passed on 33e25ab too: on loopback the close is noticed before the proposal. So did one that killed
the cut-off replica. The tests that remain close only after the grant has committed, and keep the replica running.

## What remains

A replica that dies between the commit and its reply, and a reply that the network loses, cannot be told from a client that got the reply.
