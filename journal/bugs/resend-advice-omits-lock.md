# The command that `resend` printed was refused for want of a lock

**Found by** a model tester of the operator's tools.

**Symptom.** It exited with 5.

**Cause.** The advice had no lock step, and the tests took the locks themselves.

**Fix.** The advice locks the free files first, and the tests run only what is printed.

**Tests.** `TestResendAfterAPruneAdvisesASubmitOfTheLastVersion`, and each other test that calls `submitUnpushedWork`.
