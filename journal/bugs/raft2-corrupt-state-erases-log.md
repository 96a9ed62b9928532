# RAFT2: corrupt state made a voter erase its intact log

**Found by** a model tester of consensus, in two runs of random faults.

**Symptom.** A flipped bit in the leader's state stayed unread until a replaced disk needed a snapshot. The leader then set the state aside
and rejoined, so two of three voters had no log and the cluster needed `recover`.

**Cause.** An empty state is always outside the log's range, and that counted as an unusable log.

**Fix.** The replica keeps its log, id and vote, applies only member tables, and fetches the state from any peer. Once its own committed log covers
that state's index, it installs it and opens the log again. Raft's own snapshot could not be used: a follower ignores one whose entry it has, and
the replica may itself have to lead, if it has the longest log. It then hands over as soon as another voter has its entries.

**Cost.** The log is not compacted during the fetch, so its part in memory grows. The fetch starts again after a broken connection.

**Left.** If the only other running voter is so far behind that it needs a snapshot, neither can help the other until a third returns.
The simulation still treats a lost state as a lost disk.

**Tests.** `TestVoterWithoutStateKeepsItsLogAndItsVote`, `TestLostStateIsRebuiltUnderLoadAndCompaction`.
