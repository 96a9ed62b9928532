# A post-checkout hook that exited with 1 blocked a sync for good

**Found by** a model tester of the client.

**Symptom.** Each `lock --sync` replaced the file, failed, and took no lock.

**Cause.** The hook's exit code counted as the failure of a complete update.

**Fix.** The command names the hook in a notice, and continues.

**Test.** `TestFailedCheckoutHookIsOnlyReported`.
