# `recover --discard-absent` advised merging a commit that a forced push had removed

**Found by** a model tester of the operator's tools.

**Symptom.** A forced push removed a stored commit and a lost one above it. The stored one was listed as "on no branch", and the advised merge published it again.

**Cause.** The lost old tip was the only root of that commit, so it looked like a commit that a rewind had taken off a branch.

**Fix.** Without a rewind in the repository, such commits are retained but not listed. With one, the output names each branch from which a forced push
removed a lost commit. The parents of a lost commit are unknown, so the command cannot tell which listed commits were removed.

**Test.** `TestDiscardDoesNotAdviseMergingACommitThatAForcedUpdateRemoved`.
