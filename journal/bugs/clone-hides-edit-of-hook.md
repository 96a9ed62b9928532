# A clone hid the edit of its post-checkout hook

**Found by** a model tester of the client.

**Symptom.** `git status` was clean, and a pull overwrote the edit.

**Cause.** The clone advanced the mtime of the index without examining its racy entries.

**Fix.** It writes the index as every other command does. That costs one write of the index, and a read of the files from the last second of the checkout.

**Test.** `TestCloneHidesNoEditOfItsCheckoutHook`.
