# Failover and leader placement

## Problem

Stock git-lfs never retries, so every request in flight waits out an election. With a 1 s timeout and a random delay, the longest gap
between commits was 1.0 to 3.1 s. The targets are 0.5 s, and 1 s with office links. There the survivors are 140 ms apart, and pre-vote,
vote and first commit take 420 ms. That leaves room for neither a long timeout nor a second attempt.

## Result

Three replicas in one process over real TCP, a command every 2 ms at the survivors. The longest gap in five runs, in milliseconds. No
command failed in any run.

| Leader | Links | Before | After (`cdf728a`) |
|---|---|---|---|
| Connections closed | None | 1,031 to 1,269 | 9 to 17 |
| Silent | None | 1,029 to 1,253 | 307 to 313 |
| Connections closed | Offices | 1,480 to 3,085 | 356 to 498 |
| Silent | Offices | 1,551 to 1,809 | 861 to 873 |

## What each part gains

Simulation, median and maximum gap in milliseconds over 200 seeds (60 for the removals).

| | Killed | Power loss | Killed, offices | Power loss, offices |
|---|---|---|---|---|
| Everything | 11, 12 | 309, 316 | 502, 510 | 873, 894 |
| Without the tie-break | 535, 757 | 313, 976 | 1,208, 2,857 | 1,591, 4,491 |
| Without replaying an early pre-vote | 11, 11 | 314, 1,053 | 501, 509 | 872, 894 |

- **A closed connection** starts the election at once. That is the difference between the columns "killed" and "power loss". A false alarm
  is harmless, because the other follower still has a leader and ignores the pre-vote.
- **The tie-break** replaces the random delay. Both followers campaign at once, and the one with the better log, or else the lower id,
  withholds its pre-vote. It applies to the first attempt only, so a preferred candidate that cannot win does not block the other.
- **An early pre-vote** reaches a follower just before its own timeout, and Raft ignores it. The core keeps it and replays it.

## Spurious elections

Simulation, 50 minutes per cell. Every process stalls about once a second, for a random time up to the limit.

| Timeout | 140 ms links, 20 ms jitter, 2% retransmitted | Stalls up to 250 ms | Stalls up to 500 ms |
|---|---|---|---|
| 150 ms + round trip | 0 | 1,360 | Not run |
| 300 ms + round trip | 0 | 0 | 548 |
| The same, raised to twice the longest recent silence | 0 | 0 | 0, after 10 s of warm-up |

The guess was that lossy links would set the lower bound. Stalled processes do. The adaptive timeout makes failover slower, up to 1 s
plus the election, for as long as a machine stalls. A process's own clock also advances by at most 100 ms per step, so after a pause it does
not blame its peers.

On real threads, two clusters (one on 140 ms links with jitter) shared 2 cores with 8 busy loops for 90 s. Neither had an election, and the
longest gap was 201 ms. Real packet loss was not tested here; the simulation models it as a stall of one round trip plus 50 ms.

## Placement

A follower's wait is its round trip to the leader, so the best leader has the lowest worst round trip: 81 ms for office a, 140 ms for the
others. Replicas measure round trips with their pings and report that cost. An unreachable voter adds a large penalty, so leadership also
leaves a replica with one broken link. Choosing the best office during the election was rejected, because the best log must win it. The
leader hands over afterwards, once another voter has been better by 10 ms and a fifth for 2 s.
