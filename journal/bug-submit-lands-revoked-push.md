# Another user's submit landed the commit of a revoked token

**Found by** a model tester of the core.

**Symptom.** Bob pulled Alice's provisional push, which diverged because her token was revoked. His next submit put it on main without a message.

**Cause.** A submit includes every unlanded ancestor (SUB5), whatever made it diverge.

**Fix.** The state records the tip of a push that diverged for lack of access. Another user's submit of it is refused, with a rebase that omits it,
until a branch has the commit or its diverged ref is deleted.

**Limits.** A writer can still publish the commit with a plain push, or a rebased copy of it.

**Test.** `TestSubmitDoesNotLandTheProvisionalPushOfAnotherUsersRevokedToken`.
