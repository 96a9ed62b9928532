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
The target of 5,000 objects/s is not met in these runs. The server's memory during the push of 12.5M versions was not measured.
