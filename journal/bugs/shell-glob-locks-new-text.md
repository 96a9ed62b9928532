# A shell glob made a new text file unmergeable

**Found by** a model tester of the client.

**Symptom.** After `git causal lock *` beside an unpushed text file, every later edit of that file needed a lock.

**Cause.** The shell names each file, and `lock` reserves a named path that the base revision lacks.

**Fix.** Among several arguments, an unpushed text file on disk is locked only if the server's attributes require it. As the only argument it is still reserved.

**Test.** `TestLockOfAShellGlobLeavesANewTextFileMergeable`.
