# The second provisional push of a registered branch diverged

**Found by** a model tester of the core, as the remainder of [the ignored registration](replay-ignores-registration.md).

**Symptom.** The push diverged as "created, deleted or rewritten in another office", although the first replay had created the branch.

**Cause.** `isRewritten` compared the journaled scope with the registered one.

**Fix.** A replay that creates a branch in another scope writes `ScopeOverride`, which skips the comparison for that replica's later entries. The chain rule checks them in the actual scope.

**Rejected.** Ancestry cannot tell this branch from [another office's of the same name](replay-lands-in-another-scope.md) if the creation added no commit.

**Test.** `TestReplayKeepsTheScopeThatThePusherRegisteredAtTheMajority`, which now pushes twice.
