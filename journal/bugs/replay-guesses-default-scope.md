# A replay put a hotfix in `default` where the scope was ambiguous

**Found by** a model tester of the core, by reading. A regression of [the journaled scope](provisional-branch-joins-wrong-scope.md).

**Symptom.** The majority cut a release during a partition. A user fetched it there, and pushed a hotfix at the cut-off replica. The branch joined `default`.

**Cause.** That replica knew only `main` at the fork point, and the replay obeyed its choice.

**Fix.** The entry has the sequence number of the replica's state. If a scope record is newer, the replay ignores a journaled `default`, unless the client named it by `parent-scope`.

**Cost.** A feature branch that stock Git pushes from that same commit diverges too, since the two pushes are identical.

**Test.** `TestReplayDoesNotGuessTheScopeOfABranchFromAReleaseThatItsReplicaLacked`.
