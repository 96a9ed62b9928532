# A pull that dropped a revert was accepted after a backup push or a rename

**Found by** a model tester of submits.

**Symptom.** A file that had landed as a copy and was then deleted came back with a pull, and the push was not refused.

**Cause.** `refuseLostReverts` looked for originals only among new commits, and compared one path.

**Fix.** It searches all commits that the trunk lacks, and follows a move with unchanged content.

**Cost.** A push with a merge looks up the copies of each commit that its branch has beyond the trunk.

**Limits.** A move that also edits the file is not followed.

**Test.** `TestPullThatDropsTheRevertOfAPushedSubmitIsRefused` and `TestPullThatDropsTheDeleteOfARenamedCopyIsRefused`.
