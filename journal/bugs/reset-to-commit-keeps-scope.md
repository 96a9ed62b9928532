# A branch that was reset to a commit id kept its old scope

**Found by** the model that fixed resets to a branch, as a limit of that fix.

**Symptom.** A deleted `fix` of a release was reset to a commit of `main` by its id. Its locks stayed in the release, beside the holders on `main`.

**Cause.** `git reset` counted only with the name of a pushed branch. `git switch -C` with a full id wrote the same reflog entry as an update by `git causal`.

**Fix.** `git causal` writes its own entry. A reset is a creation if its target forks from a pushed commit that the branch and its parent lack.

**A wrong guess.** A new entry alone seemed enough. But clones of earlier releases have the old one after every submit, and would have lost their parents.

**Cost.** Up to the four newest such resets are checked, with a few Git processes each, whenever a command needs a branch's parent.

**What remains.** `git switch -C NAME FULL_ID` while on that branch, to a descendant of its start commit, is the command that earlier releases ran.
It keeps the scope.

**Test.** `TestBranchThatIsResetToACommitIDJoinsTheScopeOfThatCommit`, whose case `legacy move` shows the remainder.
