# `/ui/.git/replicas` needed no role

**Found by** a model tester of access (access 13).

**Cause.** Without its suffix, the name `.git` is empty, and an empty name meant a page outside any repository.

**Fix.** The role is checked whenever the route has a repository.

**Test.** `TestThePageOfReplicasNeedsARole`.
