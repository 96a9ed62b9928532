# Storing many small LFS objects

## Problem

In `mixed`, one user uploads 20,000 files of a few KB each minute, and every replica stores them. That took 17 to 32 s. Each object was created, written,
synced and renamed by one of 32 goroutines, so that concurrent syncs would share the file system's journal commits.

## Options

A small program stored 6,400 objects of 3,000 bytes in groups of 64, on ext4, in a virtual machine with other work at a load of about 20. Beside it, a
stand-in for the Raft log synced every 20 ms. The first two rows ran twice, and the others once.

| Option | CPU per object | Time per object | The log's sync: mean; longest |
|---|---|---|---|
| 32 goroutines, one sync each | 3,560; 3,770 µs | 590; 980 µs | 1.3 to 1.8 ms; 9.7 ms |
| **One goroutine: write all, start their writeback, sync each, rename each** | 190; 220 µs | 290 µs | 1.0 to 1.1 ms; 5.4 ms |
| One goroutine and one `syncfs` per group | 150 µs | 200 µs | 2.5 ms; 7.3 ms |
| One goroutine and no sync, as a lower bound for files | 84 µs | 73 µs | 1.1 ms; 3.6 ms |
| Append the group to one file, and sync once | 20 µs | 31 µs | 1.7 ms; 3.5 ms |

The wrong guess was that the syncs cost the CPU. With the same number of syncs in one goroutine, 94% of it went away. All goroutines created their files in one
directory and renamed them across directories, and Linux serializes both with locks on which a waiter spins. An execution trace of a replica under `mixed` agrees: 16 to 19 threads at a time were in `renameat`, and 4 or 5 in `fsync`.

## Decision

The second row. Appending is ten times cheaper again, but the rest is 4 CPU seconds per 20,000 objects, or 0.07 cores in `mixed`. It would need a new format, an index and
compaction, and a store could no longer be copied to a bucket file by file. `syncfs` also flushes large uploads, which delays the log, and exists only on Linux.

The syncs of a group, but not its creates and renames, have since become [concurrent](import-uploads.md#groups-in-one-request-and-concurrent-syncs).

## A full backlog

With that change, a profile of `mixed` still had 4.1 CPU seconds in `createSpool`, against 0.4 for the files of all groups. An upload that found its user's backlog full
took the ordinary path, which slowed the client as intended, but with 64 concurrent creates, syncs and renames, and two requests to peers each. It now waits for room and joins a group.
