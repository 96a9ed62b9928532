# The advice for an amended submit undid a later commit

**Found by** a model tester of submits.

**Symptom.** A user submitted two commits, and amended the first on another local branch. The advised `git reset --soft` staged the revert of the second.

**Cause.** The authorship record named the last commit of the submit.

**Fix.** It names its own commit. The advice moves past that only for descendants of which the new submit has a version.

**Test.** `TestAmendAdviceKeepsALaterCommitOfTheSubmit`.
