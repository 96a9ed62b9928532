# A provisional submit relied on another user's push of its commit

**Found by** a model tester of the core.

**Symptom.** Carol pulled Bob's branch and pushed main provisionally. Bob's submit was acknowledged with her push id. Her push
diverged, and his submit vanished, or landed without its first commit.

**Cause.** The rebuild counted every ancestor of the provisional tip as landed, and journaled nothing about those.

**Fix.** `checkOmittedCommits` refuses the submit, unless each omitted commit is committed, in the submitter's own entry, or in a
provisional tip that the submit builds on. For the last case, a replay diverges if a missing ancestor has the author of one of its
commits.

**Cost and limits.** The submitter pulls or waits for the majority. A submit on top of a diverged push by other authors to other
files still lands without it, as documented.

**Test.** `TestProvisionalSubmitDoesNotRelyOnAnotherUsersPushOfItsCommit`.

**Rejected options.** Journaling all omitted commits as prerequisites needs empty updates, and one conflict would make the submits
of everyone who pulled diverge. It was not built.
