# STALL7, the server's part: a repeated submit named another revision and kept its locks

**Found by** models that read a benchmark run and the code.

**Symptom.** A submit that a client repeated after a timeout was told the branch's tip, and `-o unlock` released nothing if the
commits had landed without it.

**Cause.** A repetition was an empty push, which has no revision or files of its own.

**Fix.** It names the recorded revision. A submit that leaves its user holding pushed files records the tip that it landed on. A
repetition with `-o unlock` releases the files changed since that tip, except those whose record is newer than the landing, so a
late repetition ends no later lock.

**Cost.** One record for each submit that keeps a lock.

**Test.** `TestRepeatedSubmitNamesItsRevisionAndReleasesOnlyTheLocksThatItKept`.
