# `resend` of a landing failed with "Base revision is not a commit on the server"

**Found by** a tester of the client's changes.

**Symptom.** Alice resent her branch, and the server rebuilt its commits. Bob's `resend` of his landing of it then failed until he fetched.

**Cause.** A rebuilt commit does not count as missing from its branch, so his remote-tracking ref kept her originals. They counted as pushed,
and one became the base revision of his lock request.

**Fix.** `resend` first fetches each branch whose remote-tracking ref has one of the missing commits.

**Test.** `TestResendRepeatsTheLandingOfABranchThatTheServerRebuilt`.
