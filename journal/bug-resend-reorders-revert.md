# `resend` of a revert undoes a later edit that was resent first (open)

**Found by** a model fixer, with a tester's random histories.

**Symptom.** Alice edits a line and reverts it, and bob makes the same edit. A restore loses all three. Bob resends, then alice.
Both succeed, and the branch's tip lacks his edit. If his edit differs, her `resend` conflicts.

**Cause (inferred).** Her commits cancel out, so his does not depend on them. Her clone lacks his commit, and applies hers after it.

**Not attempted.** A fix could refuse a commit that touches a file after an earlier commit's change to it became empty.

**Test.** `TestKnownIssueResendOfARevertUndoesALaterEditThatWasResentFirst`.
