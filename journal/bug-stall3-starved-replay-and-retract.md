# Replays and retracts never finished beside a busy trunk

**Found by** a model tester of the journal's known faults. At a follower, the retract of one file got no answer at 20 landings a second, nor did a replay commit at 25 submits a second.

**Cause.** A retract expected one marker per scope, and a replay the branch's tip. Both changed more than once per round trip.

**Fix.** A retract expects the markers of its own files, and is refused after 50 conflicts. A request that needs the tip has the leader pause that branch's submits from its third attempt on.

**Cost.** A pause delays submits by 3 s at most. Plain pushes are not paused, so a steady stream of them can still delay a replay.

**Failed attempt.** A cluster test with four clones that kept submitting passed without the pause too, so one that forces each conflict replaced it.

**Tests.** `TestRetractConflictsOnlyWithALandingOfItsOwnFiles`, `TestRetractOfARevertPausesTheSubmitsThatKeepMovingTheTrunk` and `TestReplayPausesTheSubmitsThatKeepMovingItsBranch`.
