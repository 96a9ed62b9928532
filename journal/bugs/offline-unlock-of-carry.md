# An offline unlock of a carry failed, or made an old version look current

**Found by** a model tester of the client.

**Symptom.** If the clone lacked its branch's version, `unlock` exited with 1 although it had queued the release. If it had that version, a later edit of it was called safe to push, and the submit was refused.

**Cause.** The drop of the carry needed a download, and Git's failure was not recognized as being offline. The offline check knew heads only from the feed.

**Fix.** After a failure of Git, the drop asks whether a majority answers, and otherwise leaves the carry to a later command. The offline check also takes heads from the record of the private branch, which stays until the server has deleted that.

Keeping every carry until its release is sent was rejected: an offline unlock is meant to put the file back, and a test requires that.

**Test.** `TestOfflineUnlockKeepsACarryThatOnlyTheServerCanReplace` and `TestEditAfterAnOfflineUnlockOfACarryIsUnsafe`.
