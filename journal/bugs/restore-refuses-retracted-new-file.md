# `restore` refuses a retracted new file that is not marked `lockable`

**Found by** a model tester of the fixes to moves. It is open, and no fix was tried.

**Symptom.** The `restore` that `retract` prints answers that the LFS file is mergeable. Nothing is lost, and `git checkout`, `lock` and `submit` put it back.

**Cause, by reading.** Without the attribute, the path is classified by its content on the branch, where it is absent.

**Test.** `TestKnownIssueRestoreRefusesARetractedNewFileThatIsNotMarkedLockable`.
