# SUB12: a push that had landed was reported as refused

**Found by** a model tester of connectors.

**Symptom.** The connection closed before the reply, Git repeated the request, and another user had pushed in between. Git printed
`ref_moved`, although the commit had landed and its lock was released.

**Cause.** A repetition was recognized only if the tip equalled the new id.

**Fix.** `isCommandApplied` accepts a branch tip that has the new id and none of the commits that the command drops. Ancestry
alone, which was the proposed fix, would acknowledge a stale rewind that never happened. A cut-off replica answers a repetition
from its committed state or its journal.

**Cost.** An ancestry check before each such refusal.

**Creations with `-o scope`.** The first fix still refused these after a later push, since the branch may be another user's. The branch's scope
now decides (`TestRepeatedPushThatCreatedAScopeSucceedsAfterALaterPush`). That also ends a wrong success: if another user had just created the branch at
the same commit in another scope, the push was acknowledged (`TestPushThatNamesAScopeIsRefusedIfAnotherUserCreatedTheBranchInAnother`).

**Test.** `TestRepeatedPushSucceedsAfterALaterOneButAStaleRewindDoesNot`.
