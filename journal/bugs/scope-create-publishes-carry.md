# A new scope got an unedited carry

**Found by** a model tester of the client.

**Symptom.** `scope create release/1.0 --from main` put a colleague's unfinished edit on the new trunk.

**Cause.** It pushed the local branch, without the carry filter of `submit`.

**Fix.** A branch name means the server's tip. Any other start with a carry that a submit would withhold is refused.

**Test.** `TestNewScopeGetsNoUneditedCarry`.
