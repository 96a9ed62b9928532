# A second clone's `resend` published a commit that was resent and then removed

**Found by** a model tester of the fixes to replays.

**Symptom.** One clone resent a lost commit, which the server rebuilt, and then removed it by a forced push. Another clone of that user had only fetched the branch.
If `resend` was its first command, the commit came back.

**Cause.** The commits of unused branches are asked about without a branch name, so the server's record of the rebuild was not consulted. The next command named the branch, because it had a kept ref by then.

**Fix.** The check runs again at once if it has made such a ref.

**Test.** `TestResendOfASecondCloneOmitsACommitThatWasResentAndThenRemoved`.
