# RAFT5: a leader's restart or death failed other offices' submits

**Found by** a model tester of recorded histories.

**Symptom.** During a graceful restart of the leader, replicas with a majority refused submits as `no_quorum`. If the leader died during a submit
of 1 MiB or more, that ended as `outcome_unknown`.

**Cause.** A follower relayed the stopping leader's refusal as its own. It streamed a large pack to the leader, and so could not repeat the submit.

**Fix.** The follower stores a large pack in a temporary file first, and runs the submit itself after either event.

**Cost.** A large pack is written once more, and crosses the link only after the client has sent all of it. One that does not fit above the
follower's reserve is streamed as before, and is not repeated.

**Left.** If the repeat is refused while the leader's attempt may still land, the outcome is still reported as unknown. The log has the refusal.

**Tests.** `TestLargeSubmitSurvivesTheLeaderDuringItsTransfer`, `TestSubmitThatAStoppingLeaderRefusesRunsAtItsOwnReplica`.

**Wrong guess.** Handling `no_quorum` seemed enough, but 3 of 5 runs of eight restarts still had one failure. The stop also cancels a command's wait
for admission, which read as "the links are busy". A stopping leader now reports that as `no_quorum` too.
