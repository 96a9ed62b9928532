# `resend` copied a commit that was already back, and so undid its revert

**Found by** a model tester of restores.

**Symptom.** Alice's lost commit came back as the server's rebuilt copy, and she reverted it. Bob had pulled the original. His `resend` pushed
another copy, or left one on his local branch for his next submit.

**Cause.** The server reports a rebuilt commit as stored, so it was not among the missing commits that `resend` omits or sends. No remote-tracking ref had
the original, so the rewrite took it for unpushed work. Without a revert the copy was empty, which hid this.

**Fix.** `resend` omits each unpushed ancestor that the branch has had, by the server's record, and of which it has a copy.
The record alone was rejected: it also names a commit that a forced push had removed before a lost push added it again.

**Test.** `TestResendCopiesNoCommitThatTheServerHasRebuilt`.
