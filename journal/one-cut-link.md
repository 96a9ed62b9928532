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

## Unreliable links

Cuts that follow the leader were the wrong model of saturation: each is one cut link, so each must move leadership. A saturated cache differs in that its links to followers fail too.
The leader now sends its contacts with read and cache replicas to the voters. A follower that loses such a member while both keep their contact with the leader marks its link as unreliable
for 5 minutes. A handover across that link needs a silence of 10 s. Voters are exempt, since a single cut between two followers would mark the only successor.

Handovers in 8 simulated minutes with office links, as ranges over 5 seeds. Each of the cache's three links has its own random gaps.

| Gap; interval, each uniform up to | Before | Marked for 30 s | Marked for 5 minutes (chosen) |
|---|---|---|---|
| 2 s; 4 s | 87–101 | 2–6 | 2–6 |
| 4 s; 20 s | 56–65 | 2–20 | 0–8 |
| 2 s; 70 s | 15–20 | 9–20 | 0–4 |
| 0.5 s; 10 s | 4–8 | 2–8 | 0–2 |
| 2 s; 10 s, and pauses of up to 1 s | 35–41 | 4–12 | 0–4 |

On real processes without link delay, the cache lost 25% of its packets in each direction, under Reno, and SIGSTOP paused it for up to 0.4 s about every 0.7 s. There were no clients, and other work overloaded the machine.
Three runs of 8 minutes had 28, 26 and 1 handovers before, and three later ones 0, 3 and 2 after. The run with 1 is unexplained. Ten cuts of 3 s between the leader and a cache, 5 s apart,
failed none of 423 `git lfs lock` commands there, and the slowest took 0.47 s.

| Rejected | Why |
|---|---|
| The cache reports its saturation | Not built: pauses of up to 0.5 or 2 s alone caused no handover in the simulation, because all voters see them at once. A starved cache is degraded and skipped already |
| A gap at the leader also marks the link | In a series of cuts at the leader, the third failed 76 commands |
| A member causes one handover until its links have been stable for 30 s | Not built: by construction, the second of two cuts within 30 s fails requests |

**What failed.** The first version counted a follower's own isolation, if the cache's ping arrived before the leader's. The second passed the simulation and failed the third cut on real processes.
After a cut, TCP delivers the delayed pings, and one of them dates a contact to 1.5 s after the cut began. The remainder then looked like a new gap at a follower. The simulation's cuts drop
messages, so these tests now delay them instead.

**The cost.** After brief failures of a member's links to both followers within 5 minutes, a cut at the leader makes that member refuse requests for about 9 s.
Handovers continue until each follower has seen a failure, and gaps that affect only the leader's link still move leadership each time.

**The timeout is now 8 s.** With 10 s, [the third check](independent-fault-check-3.md#findings) saw refusals for 10.65 s, because the handover only begins then. 9 s would leave 0.35 s of slack.
Gaps of up to 10 s still mark a link. The simulation's tests of saturated caches and unreliable links pass with 5 seeds. The table above was not measured again; its gaps are at most 4 s.
