# A move lost its sidecar if Git ignored the new one

**Found by** a model tester of workflows, with `*.meta` in a global ignore file, as Visual Studio's template has it.

**Cause.** `submit` checked only the ignored files that the user named.

**Fix.** `submit` refuses, and `status` reports, a new asset or directory whose ignored sidecar has a GUID, if the changes or the nearest committed directory have a file of that kind.

**Rejected.** Adding it unasked, since an ignored file may be private.

**Cost.** Three `lstat` calls per new file.

**Test.** `TestSubmitOfAnAssetAsksForItsIgnoredSidecar`.
