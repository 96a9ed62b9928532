# Elections never ended while disks were slow

**Found by** a developer who looked for the cause of quorum losses in CI, by reading the election timers, and shown in the simulation.

**Symptom.** With 400 ms per log write on all voters, the cluster worked until its leader was killed, restarted or paused for 500 ms. Then
27 of 30 runs still had no leader after 30 s. From 700 ms on, all did. Every replica refused locks from the fifth second.

**Cause.** An election takes a write at the candidate and then one at a voter. The candidate started again after 400 to 800 ms, whatever it was waiting for,
and so discarded the votes that were on their way.

**Fix.** A replica does not campaign again while it writes, nor for two to three times the duration of that write. For a slow voter beside a fast
candidate, the timeout also doubles with each further term without a leader, up to 6.4 s. Only timers changed.

| Log write | Time to a leader after a kill, median and maximum of 100 seeds |
|---|---|
| 0.4 s at both voters | 1.5 s, 1.9 s |
| 0.7 s | 2.6 s, 3.4 s |
| 3 s | 11.8 s, 14.9 s |
| 1.5 s at one voter | 5.9 s, 8.9 s |

**Failed attempt.** Waiting only for the write of a vote, without a random part, left split votes: up to 263 s with writes of 3 s. Pre-votes wait for any running write.

**Cost.** After several failed elections in a row, the next may start up to 6.8 s later. The limits of `TestFailoverGap` are unchanged.

**Test.** `TestElectionEndsWhileDisksAreSlow`.
