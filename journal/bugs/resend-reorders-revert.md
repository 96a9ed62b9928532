# `resend` of a revert undid a later edit that was resent first

**Found by** a model fixer, with a tester's random histories.

**Symptom.** Alice edits a line and reverts it, and bob makes the same edit. A restore loses all three. Bob resends, then alice.
Both succeed, and the branch's tip lacks his edit. A new equal edit after the restore was undone too.

**Cause.** `resend` copied one commit at a time. Her edit was an identical write, and her revert then applied cleanly to his.

**Fix.** Reverting each commit in its copy shows the part of its change that the branch already had. If the last copy lacks that part,
`resend` refuses, and its advice ends in the conflict that `git causal merge` shows. A prefix with such a part is not sent ahead, because the
next `resend` would take it for alice's own.

**Cost.** It also refuses a later text edit of, or next to, the shared lines. A commit whose copy has other blobs takes one more merge.

**Rejected.** Making bob wait for alice would miss an edit that is made after the restore. Comparing with the merge of the net diff, as the server does,
fails where another user's omitted commit lies between hers. Neither was built.

**Tests.** `TestResendOfARevertKeepsAnEqualEditThatWasResentFirst` and the two after it.
