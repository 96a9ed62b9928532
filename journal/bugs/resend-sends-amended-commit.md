# `resend` landed the original of an amended commit

**Found by** a tester of the client's changes.

**Symptom.** Bob submitted a commit provisionally, amended a file away, and submitted the amend at the majority. The advised `resend` put that file on `main`.

**Cause.** The original had no copy with its changes on the branch, so it counted as unsent.

**Fix.** `resend` omits and names a commit if the branch has one with the same author, author time and committer, a later commit time,
and the same parent or subject. It prints the `git cherry-pick` that keeps both.

**Rejected.** Counting the amend as a copy: a wrong match would then drop a commit without a message.

**Left.** An amend in the same second as its commit, or one that has both another subject and another parent, is not recognized.

**Test.** `TestResendOmitsAProvisionalCommitWhoseAmendHasLanded`.
