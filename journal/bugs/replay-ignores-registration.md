# A replay ignored the pusher's registration, and a file got two holders

**Found by** a model tester of the core. A regression of [the journaled scope](provisional-branch-joins-wrong-scope.md).

**Symptom.** A branch was registered in a release's scope at the majority, and pushed at a cut-off replica that lacked the registration. The replay put it in `default`.

**Cause.** `ParentScope`, which is that replica's guess, outranked the registration.

**Fix.** The registration comes first. For later pushes of that branch, see [the remainder](second-push-of-registered-branch-diverges.md).

**Test.** `TestReplayKeepsTheScopeThatThePusherRegisteredAtTheMajority`.
