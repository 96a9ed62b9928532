# A submit published half of a cherry-pick of several commits

**Found by** a model tester of the client.

**Cause.** `git commit` removes `CHERRY_PICK_HEAD`. Only `sequencer/todo` then shows the remaining steps.

**Fix.** That file counts as an unfinished operation. Git's abort would keep the finished steps there and exit with 0, so the advised
abort and submit would still publish them. `git causal abort` therefore refuses, and prints `--quit` and `--continue`.
A rewind over that one commit [removed unrelated work](abort-removes-unrelated-commit.md).

**Tests.** `TestSubmitRefusesHalfOfSeveralPicksOrReverts` and `TestAbortOfAForgottenCherryPickKeepsLaterCommits`.
