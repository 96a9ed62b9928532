# OPS10: after a recovery, a trunk without its objects stops its scope (open)

**Found by** a model tester who read the journal's known limits.

**Symptom.** A survivor has the entry of a large push, but not its pack. The other two disks are lost, and so is the pushing clone. After `recover`,
`main` is served at an older tip, and its scope takes no lock or push.

**Cause.** The state names a commit that nobody has, and every check in the scope reads the trunk's tip.

**Way on.** Any clone that has the commit puts it back. Otherwise the admin mirrors what is still served, and imports it into a new repository.
That derives every chain from the surviving history, so it has none of the risks below, and keeps the pushes that a restore would lose. `recover` now names
this procedure, and `TestRepositoryWithALostTrunkCanBeCopiedAfterARecovery` follows it. It costs new clones, the locks, and a transfer of all LFS objects.

**Why it is open.** No fix was built. The push would have to be undone in the state, and reading the code gave these obstacles:

| Obstacle | Risk |
|---|---|
| The survivor has applied the entry, and commands hold no old values | Links, moves, anchors, memberships and recorded copies must each be reverted by a rule of its own. A membership that stays would let the commit return later without a lock check |
| The state has no earlier tips. The ref mirror is up to 10 s old, and includes provisional tips | Going back to it can drop acknowledged pushes that the survivor has |
| `recover` cannot know whether a clone or another survivor has the commit | Undoing it by default would discard an acknowledged push that can be put back today |

A second reading considered an admin's forced push that is allowed only if no chain names a lost commit. It was not built. It would refuse
whenever the lost push had edited an asset, or a later first lock had taken the lost tip for its base link.

Each risk is worse than this outage, which needs the loss of a majority and of every clone with the commit.

**Test.** `TestKnownIssueTrunkWithALostTipTakesNoPushAfterARecovery`, an expected failure.
