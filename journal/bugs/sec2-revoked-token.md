# A revoked token still read and wrote

**Found by** model testers of the API, of access and of the journal's known faults. A provisional push made after its token's revocation landed. A lagging follower's feed showed later locks.
A fetch or an upload whose body was kept open outlived an offboarding.

**Cause.** Access was checked once, on the local state, when the request began. A replay checked only the role.

**Fix.** The feed checks again after its barrier, a fetch after its body, and an upload before it passes on its last bytes. The journal stores the token's id, and the replay requires it.

**Cost.** Provisional pushes that preceded the revocation diverge too, since nothing proves their order. A cut-off replica still serves reads.
A token that has only expired does not stop a replay. Later fixes cover [a lagging follower](sec2-lagging-follower.md) and [a suspended token](sec2-suspended-token-replay.md).

**Tests.** `repo/revocation_test.go`.

**A fault of the first fix,** found by a model tester of connectors. Creating a token dropped the expired ones, which a replay took for a revocation.
They now stay until the user's limit is reached (`TestExpiredTokenIsDroppedOnlyAboveTheTokenLimit`).
