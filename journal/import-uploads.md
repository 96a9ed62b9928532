# The import uses the bulk path

## Problem

`causald import` uploaded 153 small objects/s with WAN links between the replicas. It asked for 500 objects in a batch, dropped the reply's actions, and asked again for each
object alone. A batch of one never gets the bulk path, so each of 16 concurrent uploads waited for a majority. It also held a list of all objects.

## Change

It sends the actions of the large batch, requests the next batch meanwhile, and walks the object directory twice (once for the progress bar's total) instead of keeping a list.

30,000 objects of 3 kB, `causald dev --rtt a-b=66ms,a-c=81ms,b-c=140ms`, three replicas on one disk, at a load of 40 to 65 on 32 cores. One run each:

| Importer | Objects/s |
|---|---|
| `eb6fd39c`, stopped after 20 s | 190 |
| Batch actions, 16 uploads | 2,160 |
| The same with 64 uploads | 2,380 |

More uploads gain little, so the limit is no longer the round trip. The likely one is each replica's `PutGroup`, which creates and syncs a file per object in at most two goroutines; that was not profiled.

## Groups in one request, and concurrent syncs

A profile of the receiving replica had a third of its CPU in `PutGroup`, a fifth in the scheduler, and most of the rest in requests and packets. The importer spent about 250 µs per object.
And one request per object limits an importer that is 66 ms from its replica to 16 objects per trip, or 240 a second by arithmetic.

- `POST objects/group` carries up to 64 objects of at most 64 KiB. Each passes the same checks as a single upload.
- `SyncFiles` runs 16 syncs at once. In a small program on ext4 without a journal, the syncs took 343 and 779 µs per object one after another, and 76 to 214 with 8 to 32 at once.

40,000 objects of 3 kB, the same links, three replicas on one disk and 12 cores. The builds alternated three times at a load of 200 to 460, so the rates mostly follow the load.

| Build | Objects/s | Importer's CPU, s | Receiving replica's CPU until the last upload, user + system, s |
|---|---|---|---|
| de8d0287 | 2,010; 1,110; 2,680 | 10.1; 10.6; 10.4 | 8.9 + 13.5; 11.9 + 17.9; 8.4 + 13.3 |
| Concurrent syncs | 1,320; 790; 3,360 | 10.7; 12.1; 10.6 | 10.0 + 12.5; 13.6 + 17.8; 9.2 + 14.2 |
| And groups | 1,430; 2,520; 3,640 | 4.0; 3.8; 3.9 | 6.1 + 11.8; 5.2 + 13.7; 4.8 + 12.7 |

Groups save about 65% of the importer's CPU and 20 to 40% of the replica's. Concurrent syncs show no gain in these runs, and cost up to 2 s of CPU. They stay on the small program's evidence only.
The rates include the importer's first walk of its directories.

**The target of 5,000 objects/s is missed.** Each replica still spends about 250 µs of system time per object, mostly to create, sync and rename a file, in two goroutines. With two whole cores
that allows 8,000 a second, which this machine did not give. Only a format with many objects per file removes that cost (`small-lfs-objects.md`).

## A million objects

1M objects of 3 kB, as four versions each of 250,000 files in 1,000 commits, on `tmpfs`, with `GOMEMLIMIT=1536MiB`. One run, at a load of 300 to 900:

| | Uploads | Push |
|---|---|---|
| Time | 352 s, or 2,840 objects/s | 158 s |
| CPU of the receiving replica; of another | 184 s; 119 s | 111 s; 55 s |
| Peak memory of the receiving replica; of another | 466 MiB; 294 MiB | 1,710 MiB; 751 MiB |

The push's peak is above the soft limit, so 2 GiB is shown only for 1M versions. The 12.5M of the earlier measurement were not run.

## On an idle machine

`GOMEMLIMIT=1536MiB scripts/measure-import.py SOURCE 300000` at `d6a1da86`, with three replicas on one disk, in one run with 2% of the CPU time stolen.
The uploads took 57.9 s, or **5,180 objects/s**, which meets the target. The push took 16.7 s. The replicas peaked at 1,323, 522 and 445 MiB, and the importer at 117.
