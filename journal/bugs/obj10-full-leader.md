# A leader at its disk reserve blocked all submits

Found by model testers of object replication and of consensus. After one push above 1 MiB, every office's submits failed with a
false cause.

**Cause.** Every submit went to the leader, which could store neither it nor the tip that it builds on.

**Fix.** A leader without room declines, and the office runs the submit itself. A large pack can be read only once, so its office
asks first. A leader that runs out of room midway declines for 10 minutes, so the repeated submit succeeds.

**Cost.** One more round trip for a large submit. Offices contend for a branch while the leader declines.

**Test.** `TestLeaderAtItsReserveDoesNotBlockSubmits`.

**Rejected ideas and surprises.** Handing leadership over was proposed. Equal disks fill together, so there may be no better
leader.
