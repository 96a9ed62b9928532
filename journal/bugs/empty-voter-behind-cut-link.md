# An emptied voter whose link to the leader was cut never rejoined

**Found by** a tester of the core's fixes. The other follower reached both, but leadership did not move to it.

**Cause.** A voter reported contact with a member only under the id in the member table. An emptied replica has a new id, which only the leader can
put there, so no voter seemed to reach more members than the leader.

**Fix.** A voter reports contact with the process that runs under a member's name, as the leader already measured its own.

**Test.** `TestEmptyVoterRejoinsWhileItsLinkToTheLeaderIsCut` in the simulation.
