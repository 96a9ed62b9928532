# Replays and retracts never finished beside a busy trunk

**Found by** a model tester of the journal's known faults. At a follower, the retract of one file got no answer at 20 landings a second, nor did a replay commit at 25 submits a second.

**Cause.** A retract expected one marker per scope, and a replay the branch's tip. Both changed more than once per round trip.

**Fix.** A retract expects the markers of its own files, and is refused after 50 conflicts. A request that needs the tip has every replica pause that branch's submits and pushes from its third attempt on.

**Cost.** A pause delays submits and pushes by 3 s at most.

**An incomplete first fix** paused only the leader's submits. Beside one user's back-to-back plain pushes, with round trips of 20 ms to a majority and 140 ms
to the replaying office, nothing was replayed in 30 s and 978 pushes. Now the replay landed after 33. With the usual 66 and 81 ms it did not starve.

**Failed attempt.** A cluster test with four clones that kept submitting passed without the pause too, so one that forces each conflict replaced it.

**Tests.** `TestPlainPushWaitsForThePauseOfItsBranch`, `TestRetractConflictsOnlyWithALandingOfItsOwnFiles`, `TestRetractOfARevertPausesTheSubmitsThatKeepMovingTheTrunk` and `TestReplayPausesTheSubmitsThatKeepMovingItsBranch`.
