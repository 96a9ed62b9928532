# A provisional push is lost with its only disk (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

**Symptom.** A cut-off replica accepts a push and loses its disk before the replay. No replica has the commit.

**Why no fix exists.** P5 requires accepting the push while the replica reaches no other, so only its disk and the clone can have it.
Refusing breaks P5. The reply says that the push is provisional, and `git causal resend` sends the clone's copy.

**Test.** `TestKnownIssueProvisionalPushIsLostWithItsOnlyDisk`.
