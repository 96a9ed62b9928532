# `resend` dropped a submitted merge of a colleague's branch

**Found by** a model tester of the operator's tools.

**Symptom.** It said that the branch had moved, took the merge off the local branch, and advised a submit that had nothing to send.

**Cause.** A submit that fast-forwards is sent as a plain push, whose reply has no old tip. Without one, every missing commit had to be the user's.

**Fix.** The clone records the tip that it sent. For a record without one, the commits that the user merged from another branch of the server stay with the merge, and the message names the real cause.

**Tests.** `TestResendsInAnyOrderRestoreARandomHistory`, `TestResendKeepsTheMergeOfASubmitWithoutARecordedOldTip`.
