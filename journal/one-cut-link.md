# One cut link

## Problem

With the link between the leader and one office cut, that office still reaches a majority, but only the leader replicates. Placement noticed
after 1.5 s of silence and 2 s of confirmation, so the office refused requests for about 5 s.

## Options

| Option | Verdict |
|---|---|
| Relay messages through the third replica | The cut office would wait 66 + 140 ms per command for as long as the cut lasts, and the transport would need routing. Not built |
| Shorten the timeouts of placement | The cost of a voter counts unreachable peers, and a dead peer becomes unreachable at different moments for each. A short timeout moves leadership at every crash |
| Voters report their contacts to the leader, which compares them with its own | Kept |

The leader moves only if another voter had an unbroken contact with a member for a whole leader timeout in which the leader had none. A member that dies or
returns does so for both within about a round trip. The successor must also reach all that the leader does, so no sequence of such moves is a cycle. The move back,
for latency, needs links that have worked for 30 s, so a flapping link costs one handover.

## Figures

The longest gap between commits in any office, in the simulation with office links and 10 seeds per case:

| Cut | Gap |
|---|---|
| a to b; b to a; both | 971, 853 and 911 ms |
| a to c; c to a; both | 950, 840 and 877 ms |
| b and c, neither of which leads | 22 ms, the interval of the commands |

About 550 ms of that is detection. The handover and the first commit at the new leader are three more trips. On real processes without link delay, `git lfs lock` at the cut
office was granted 0.32 s after the cut, in one run.

## Cache replicas

[Four saturated caches](many-cache-replicas.md) came with 13 handovers in 8 minutes, whose reason the log did not give. In the simulation, cuts of up to 4 s between
a cache and the leader cause such a series: ten cuts moved leadership ten times. The log now names each handover's reason.

**Tried and reverted:** f684dd51 required a silence of 10 s from a cache, which ended those handovers in the simulation. [The recorded fault check](independent-fault-check-2.md#after-the-last-changes)
then cut the link between a cache and the leader, and 328 requests failed, although one cut link must fail none. A delay cannot tell a saturated cache from a cut one.
Not tried: a cache that reports its own saturation, so that `compareContacts` skips it as it skips a degraded member.
