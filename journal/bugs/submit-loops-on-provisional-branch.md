# `submit` looped on a branch that was created in the cut-off office

**Found by** a model tester of the core. After a second user's submit, the first always got "Try again".

**Cause.** `GET branch` omits a provisional branch, so the client sent a plain push and could not rebuild it.

**Fix.** After that refusal the client fetches the branch, checks that it is the user's, and submits to it.

**Rejected option.** Reporting the branch in `GET branch`: its callers take that tip for a committed one.

**Test.** `TestTwoUsersSubmitToABranchThatWasCreatedInTheirCutOffOffice`.
