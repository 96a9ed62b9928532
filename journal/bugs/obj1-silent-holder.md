# Repair took a slow or failing holder for one without a copy

Found by model testers of object replication and of backups. With one bucket 40 ms away, a replaced voter voted without the
objects that only that bucket had, and the next disk replacement lost up to 3,109 of 4,000. After a restore, a restart of the
first voter let both others vote with none.

**Cause.** A search gave the last replica one second once a majority had answered. That majority counted empty learners, and a
failed call looked like an empty answer. For Git objects, the leader's answer alone declared an object lost.

**Fix.** A search waits for every reachable member, with a timeout that grows with its batch, and names the members that did not
answer. A learner skips an object only if that list is empty. A request calls a Git object missing only after a voter of every
majority has answered. A download reports a loss only after all have answered, and a push does not call an object missing while
the local store fails.

**Cost.** A lookup of an object that nobody has waits for the slowest reachable member, for 20 s or more if its disk hangs. If an
object is lost and a member is down, a learner does not vote until that member returns or is removed.

**Test.** `TestCatchUpWaitsForASlowHolder`, `TestHolderWhoseStoreFailsIsNotTakenForALoss`,
`TestCatchUpWaitsForTheHolderOfAGitObjectThatTheLeaderLacks`.

**Rejected ideas and surprises.** An existing test expected the bug: it had a learner finish while the only possible holder was
cut off. The strict rule does not fit the snapshot hook, because a lagging voter may be needed for a majority while the holder is
down. That hook goes on, and the catch-up asks again.
