# CI1: a cut-off replica called a committed submit provisional

**Found by** `TestCrashesAndPartitionsUnderCrunch`, in a full CI run of 697aad8.

**Symptom.** A replica repeated a forwarded submit of an asset after a cut had lost the reply. It answered "provisional" and
journaled an empty update.

**Cause.** It took "the rebuilt tip equals the committed tip" for "committed". Any other provisional push to the branch made the
two differ.

**Fix.** `findCommittedRevision` asks whether every commit has landed on the committed tip, before any rebuild. A repetition of a
provisional submit waits until the entry that it builds on is durable, and names that entry.

**Cost.** A second walk of the submit's commits at a cut-off replica.

**Test.** `TestRepeatedSubmitThatHasLandedIsNotProvisional`.
