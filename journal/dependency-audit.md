# Comparing the code with Raft, Pebble, S3 and POSIX

## Problem

The tests exercise the libraries as this project expects them to behave. A wrong expectation passes them. So the code was read
against the sources of `go.etcd.io/raft/v3` 3.7.0, Pebble 2.1.7 and `minio-go` 7.4.1, and against Amazon's descriptions of `HeadObject`
and `CompleteMultipartUpload`.

## Mismatches

| Expectation | Fact | Fix |
|---|---|---|
| Syncing a recovered log record makes it durable | After a failed `fsync`, Linux marks the pages clean and keeps them readable. The restarted replica would acknowledge an entry that is on no disk | `Open` writes the last record again before it syncs |
| An LFS file that `stat` finds is durable | Not if the process was killed, or the sync failed, between the rename and the directory's sync. Such a copy counted toward a majority | The first hit in a shard syncs its three directories, once per process |
| A new data or backup directory is durable once its contents are | Its own name is in its parent | `durable.CreateDirectory` |
| `NoSuchKey` means that the object is absent | A response to `HEAD` has no body, and the client turns every 404 into `NoSuchKey`, also that of a missing bucket or a proxy | A 404 counts only if `store.json` was read within the last second |
| A bucket keeps its id while the process runs | One that is emptied gets a new id from the next replica that starts, and the sharers would count as two stores | Each probe reads the id again |
| The client times out | It limits only the wait for response headers, to a minute. A stalled body hung forever, and a silent copy of over a minute failed | Watchdogs, below |
| Aborting a listed upload succeeds | Replicas that share a bucket collect at the same time, and the second gets `NoSuchUpload` | That is no error |
| Only Linux can recognize a copied log | macOS reports an inode number and a birth time too | The same check there. It is compiled for macOS and has not been run on it |

## A bucket that is down

Each operation began with a `HEAD` that timed out after 5 s, and a failed upload still read its whole body. A cut-off replica has nowhere
else to store an upload, so it refused late. The options were weighed by reasoning:

| Option | Verdict |
|---|---|
| A shorter timeout | Every request still pays it, and it cannot apply to a transfer |
| The client library's health check | Polls an idle store, needs a shutdown, and does not end a request that has stalled |
| A timeout on progress alone | Socket buffers hide the progress of a slow upload, and a server may copy in silence for minutes |
| A stalled request triggers a probe, whose failure opens a circuit breaker | Kept |

The limits are in [docs/storage.md](../docs/storage.md#s3), and the tests check them on a virtual clock. The cost is one more small
`GET` per second while lookups miss, and that a bucket which needs over 1.5 s for that `GET` counts as down for new operations.

## The key of a removed replica

The manual says that a removal ends a key's access. That held for objects, entries and votes. But pings were believed from any
certificate, and one with a false member table or write count could admit its sender again or make every member erase its log.

Believing only current members would fail a replica that was away while members were added, and the old disk of a sole voter. So the table
now lists the removed names, in a new field that older tables simply lack, and only those are disbelieved. The cost: a replica that missed
the return of a removed name must hear of it from another member. Names that were removed before the field existed are not listed.

## What agreed

| Source | Checked |
|---|---|
| Raft, asynchronous writes | Responses follow all earlier writes; merged writes equal sequential ones; only durable entries are applied |
| Raft, membership | A change takes effect when applied, which is safe only if a log with the next change also holds the previous one's commit index. The index is stored lazily, but always with the entries |
| Raft, snapshots | Every transfer is reported; one that Raft only fast-forwards is discarded; no older change is applied over its configuration |
| Raft, `Step` | The local heartbeat only raises the commit index, and keeps the vote. Real heartbeats have no context, since `ReadIndex` is unused |
| The shortcuts | The one-trip commit needs a majority of two. With five voters a barrier asks all of them, under the leader's table |
| Pebble without its log | Memtables flush in order, so the state on disk is a prefix of whole batches. Ingestion flushes what it overlaps and is not deferred |
| Pebble, deletes | Each key that `SingleDelete` removes has one `Set` since the last range deletion, also after a snapshot |
| Pebble, slices | `Get` values are copied, iterator values are decoded before the next step, and a failed value read reaches `Close` |
| S3 | 512 GiB fits 10,000 parts; the client finds an error inside a 200 response to a copy or a completion; listings are paged, and a canceled one is an error. Garbage collection is safe with any timestamps |
