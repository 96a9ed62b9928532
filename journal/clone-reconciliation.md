# How lock state reconciles with clones

## Problem

A clone keeps a view of the locks, goes offline for minutes or weeks, and comes back at any replica, possibly
with a release that it queued meanwhile. Afterwards its view must be right, no released lock may return, and
300 clones doing this at once must not cost 300 full lists.

## Options

| Option | Verdict |
|---|---|
| Merge the clone's set of locks with the server's | Not built. A union cannot tell "released" from "never seen", so it revives locks. With release markers on both sides it converges, but the clone then has nothing to contribute: only the server can grant. |
| Poll the full list, as editor plugins do | Kept for stock clients. 50,000 locks are 1.2 MB compressed, and a view is as stale as the polling interval. |
| Replay a log of events from a cursor | Not built. A hot file contributes every grant and release, and a trimmed log expires cursors. |
| One versioned record per file, and an index of the records by version | Chosen. A reconnect costs the number of changed files, and no cursor expires. |

## The rules

- State flows one way. A clone never uploads its view. A queued release names a lock id, and ids are never reused,
  so a late one finds nothing to release.
- A release overwrites the record with a marker. The version is the sequence number of the command, which is the
  same at every replica, so a cursor is `epoch-sequence` and works anywhere.
- A restore raises the epoch. A cursor from another epoch gets `reset` and the live locks.
- A replica passes a read barrier before it looks at a cursor. A cursor that is still ahead is from another
  history, and also gets `reset`. A replica without a majority cannot know that, so it declines.

## What needed care

**A cursor cannot point inside a command.** Locking 10,000 files gives 10,000 records of one version. A page of
`changes` therefore ends only between versions. A stream does split them into events of 5,000, and gives the
earlier events the cursor *before* that version, so a broken stream repeats the command instead of losing its rest.
The live locks are sent in order of version for the same reason: each partial event has a valid cursor.

**A quiet stream must not look like a frozen one.** The first plan was to end streams when consensus reports no
quorum. That flag says nothing about a replica that is connected and has stopped applying. The feed instead runs a
read barrier every 500 ms with a 2 s timeout. With the other two replicas stopped by `SIGSTOP`, a stream at each
of the three replicas ended after 1.46, 1.40 and 1.44 s.

**A snapshot skips events.** Installing one empties the feed's history, and every watcher reads the state from its
own cursor. No change is lost, because the change index is in the snapshot.

**Wrong guess: repeats are harmless.** A watcher that had just received the live locks then got the current batch
whole, including a record that it already had. The version rule makes that safe, but the first end-to-end test,
written as a simple client would be, expected a release and read the grant again. A backlog of up to 1,000 records
is now filtered per watcher; only a larger one can repeat a version.
