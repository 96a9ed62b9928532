# Linearizable refusals against local ones

## Problem

Two requests in five are refused at crunch, and a refusal waits one trip for a read barrier. The replica nearly always knows the answer already.

## Both ways

Commit `c1eed56` refuses from the local state, and `6599993` removes that. `crunch --scale studio` with office links, three runs of 10 s:

| | Refusal p50 in offices a, b, c | Wrong answers |
|---|---|---|
| Local | 1.0, 1.0, 1.0 ms in each run | 326, 354, 329 of about 16,700 refusals |
| After a barrier | One trip + 2 ms | 0 in every run |

The wrong answers named a lock whose release had been acknowledged, or an edit that was no longer the head. An artist who is told "it is
free now" by a colleague would be refused, and one who is behind would merge the wrong revision.

## Decision

Every refusal takes the barrier, and there is no switch. Barriers are batched and cost no disk write, and nobody notices 70 ms on a refusal.

One refusal does reach the log. A request for a held file is proposed as a grant that expects the holder's release marker. If the release
is in flight, the grant succeeds in one trip. If not, its conflict serves as the barrier, and it changes nothing.
