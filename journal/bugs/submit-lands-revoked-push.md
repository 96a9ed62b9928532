# Another user's submit landed the commit of a revoked token

**Found by** a model tester of the core.

**Symptom.** Bob pulled Alice's provisional push, which diverged because her token was revoked. His next submit put it on main without a message.

**Cause.** A submit includes every unlanded ancestor (SUB5), whatever made it diverge.

**Fix.** The state records the tip of a push that diverged for lack of access. Another user's submit of it is refused, with a rebase that omits it,
until a branch has the commit or its diverged ref is deleted.

**Test.** `TestSubmitDoesNotLandTheProvisionalPushOfAnotherUsersRevokedToken`.

## Plain pushes, copies and replays

**Symptom.** `git push`, a rebase, a push of an earlier commit, or a provisional push to another branch still published the commit.

**Cause.** Only a submit was checked, and only for the id of the tip.

**Fix.** The state records each unaccepted commit of the tip's committer, by author, author time and subject. Every push and replay checks its new commits.
A marker skips the check in a repository without such a record. The client needs no [special advice](drop-advice-publishes-revoked-commit.md) any more.

**Limits.** A squashed or reworded copy is the pusher's own commit. A commit that reaches the majority before the replay cannot be recognized, since only the
cut-off replica knows which token pushed it. The same holds while a suspended token postpones the replay.

**Tests.** `TestPushDoesNotPublishTheProvisionalPushOfAnotherUsersRevokedToken` and `TestReplayDoesNotPublishTheProvisionalPushOfAnotherUsersRevokedToken`.
