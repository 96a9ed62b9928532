# `git push . HEAD:feature` was refused

**Found by** a model tester of the scope and access fixes.

**Cause.** With `lfs.pushurl` set, the upload check took `.` for another server.

**Fix.** The check accepts `.`. An absolute path of the same clone is still refused.

**Test.** `TestPushWithinACloneThatOverridesTheLFSURLSucceeds`.
