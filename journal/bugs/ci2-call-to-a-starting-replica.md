# CI2: `user bootstrap` got a 404 from a starting replica

**Found by** a model tester of upgrades. `TestNewAuthorityKeepsTheDataAndLocksOutOldKeys` failed in 7 of 147 runs under CPU contention.

**Symptom.** `call /provision/v1/admin-token on replica seattle: peer replied with status 404`. The test's name suggested
keys, but it failed in its setup, so every test of a deployment could.

**Cause.** The peer port served from `peer.Listen` on, and the replica's parts registered their routes one after another.
In that window a call got 404, or 403 from the empty member table. Callers took both for answers: `recover` took a starting
survivor for one that had no log.

**Fix.** `peer.Config.Started` holds calls and bulk requests until the whole replica runs. Raft streams are not held.
Retrying a 404 in `RequestAdminToken` would have fixed one caller of many.

**Cost.** A peer's call to a starting replica waits, up to its own timeout, where it used to fail at once.

**Test.** `TestBootstrapWaitsForAStartingReplica` in `test/e2e` pauses the start with a pipe in place of a file. A first version called the
port in a loop during a restart, and passed 3 of 3 times without the fix.
