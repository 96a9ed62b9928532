# A submit of other users' commits succeeded, and the branch lacked them

**Found by** a model, as a remainder of [the empty submit](empty-submit-trusts-tracking-ref.md).

**Symptom.** Bob pulled a feature branch into main, and fetched Carol's provisional push, which had it too. His submit exited with 0. Her push diverged.

**Cause.** Only the committer told a commit that the user had added from one that came with the branch.

**Fix.** The submit is also refused if the local branch moved to an unconfirmed commit before the remote-tracking ref did. Both reflogs show that.

**Cost.** An empty submit after a pull by URL, or a reset into the middle of a provisional push, is refused until the reconnection.

**Limit.** Without reflogs, or if both refs reach one commit within a second, the submit only prints the notice.

**Rejected.** Refusing every empty submit on an unconfirmed base would refuse everyone who has pulled in that office.

**Tests.** `TestSubmitOfOtherUsersCommitsIsRefusedWhileOnlyAProvisionalPushHasThem` and `TestEmptySubmitInACutOffOfficeSucceedsAfterACloneAndUpdatesOfTheBranch`.
