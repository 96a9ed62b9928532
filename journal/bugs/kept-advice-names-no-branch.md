# The advice for a kept commit could publish another branch to the trunk

**Found by** a tester of the operator's tools.

**Symptom.** `recover --discard-absent` printed a merge command for each kept tip, to run "on its branch". That branch was not named, or was
deleted. The trunk's own commit had no line, because it was an ancestor of another tip. Run on `main`, the command published a feature branch.

**Cause.** The advice assumed one branch for each tip.

**Fix.** The printed command lists the kept commits and changes nothing. The operator picks each branch's newest, and merges it or creates the branch again.

**Wrong guess.** That an acceptance record names the branch. Only a link does, so commits of mergeable files have none, and the output still names no branch.

**Test.** `TestDiscardKeepsTheStoredCommitsAfterTheLastServedTip`.
