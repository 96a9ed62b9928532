# The web pages dropped a commit, a filter and confirmations

**Found by** a model tester of the journal's known faults. The diverged page's commands deleted the ref without pushing the merge. A release returned to the unfiltered list.
A confirmation showed an error if posted twice, and vanished if the session had ended. `/ui/sign-in` ended in a 404.

**Cause.** The page had commands of its own, and a form carried nothing but its target.

**Fix.** The page shows the commands that a fetch prints. A form has a request id and the filter, and signing in returns to its page.

**Tests.** `TestConfirmationSurvivesASignInAndARepetition`, `TestALeadFindsAndReleasesALock` and `TestPagesShowAPartitionAndTheDivergedPushAfterIt`.
