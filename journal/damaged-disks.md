# Damaged and full disks on real processes

## Problem

The consensus layer detects an empty, old or corrupt log. A data directory also holds the state, Git
packs, LFS objects and a few small files. The aim is that damage to any of them costs time and needs
no operator, unless the data exists nowhere else.

## Options

| Option | Why not, or why |
|---|---|
| On any damage, discard the whole data directory | It loses provisional pushes, and copies terabytes for one bad byte. |
| Refuse to start | One bad block takes an office down until someone acts. |
| Set aside only the damaged part, and rebuild it (chosen) | The state comes from the log or a snapshot, and objects from peers. Only a damaged provisional push stops the start, since no peer has it. |

## What the tests found

`TestReplicaWithDamagedFilesRecovers` stops a replica, damages files, restarts it, and then needs
its vote and a clone from it. Each wrong guess below failed that test first.

| Guess | What happened | Fix |
|---|---|---|
| Pebble reports all damage as corruption | A missing table or manifest is a plain error, and so, by its source, is a table of the wrong size. The replica exited. | Any failure to open counts as corruption, unless a system call failed for a reason such as permissions or space. |
| Small metadata files need no care | A damaged `store.json` stopped the start. | It is rewritten, as are a repository's format file, `HEAD` and `config`. |
| The weekly scrub is enough for packs | With one inverted byte inside a pack, a clone from that replica failed and nothing started a repair. | A failed read starts a scrub within a second. That first request still fails. |

## A full disk

The automated test sets a file size limit of 0 on the leader, and passed at once. A 200 MB tmpfs,
filled by hand, behaved differently, because the log is preallocated and kept working:

| | Before | After |
|---|---|---|
| Message to a pushing user | "failed to serve the request" | "The disk of replica a is full" |
| `/healthz` | 200 | 503 |
| Graceful stop | Killed after 30 s | 2.0 s |
| Lines in the log | 27,406 | 34 |

Pebble retries a failed flush forever without a pause, and its `Flush` blocks meanwhile. Now the
retries are 500 ms apart, and the first failure makes `Flush` and `Apply` return it, which stops the
replica's writes. Fetches from a full replica can fail too, when Git needs buffered objects on disk.

## A reserve for the log

The upload quota defaults to 512 GiB, so on a smaller disk one user's unreferenced uploads filled it. The replica then could not commit the
command with which garbage collection begins, and its next start died in Pebble's first flush with a stack trace (a 200 MB tmpfs with 0 bytes free;
with 4 KiB it ran).

| Option | Verdict |
|---|---|
| A ballast file that is deleted when the disk fills | It helps once, and uploads take the freed space too. Not built |
| Derive the quota from the disk's size | It is per user, and pushes and peers bypass it. Not built |
| Count the bytes of admitted writes | It needs one object shared by four stores, and misses other programs. Not built |
| Ask the file system before each write of objects | Kept. One `statfs` per buffer, with no state and no setting |

With a single threshold, junk uploads would also stop every text push, so small packs may use a quarter of the reserve. Packs that the log has
committed are not checked up to 1 MiB: refusing them would only keep them in the state's outbox, on the same disk.

A wrong guess: that checking each read of a pack is enough. The receiver holds up to 4 MiB in memory, so the free space did not fall while a pack of about
2.5 MB arrived, and it was accepted with 1 MiB of room. The check now counts what may be buffered.

Pebble reports a failed manifest write through `Fatalf`, on a background goroutine that holds its mutex, so the replica cannot shut down in order.
For a disk error the process now logs one line and exits.
