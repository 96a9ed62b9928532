# A lock was released although its file had unpushed work

**Found by** model testers of the working copy and of the connectors.

**Symptom.** `submit` released a file that was saved again during the upload. `unlock` missed an edit in an autostash, in a merge
commit, on an old branch and on a squashed one. `lock` sent a queued release of the same file.

**Cause.** Submit planned its releases before the transfer. The searches read only `refs/stash`, skipped merges, chose branches by
commit time and compared only with the merge base.

**Fix.** Submit looks again after the upload, and before a separate release. The searches cover those cases, and `unlock` shares
the comparison of `status`. `lock` cancels a queued release for which no request was sent. One that may be in flight is still
repeated, since it could arrive after the new grant.

**Cost.** One more scan per submit, and one probe before queued releases. A save during the push request itself still loses its
lock; the file stays.

**Tests.** `TestSubmitKeepsTheLockOfAFileSavedDuringTheUpload`, `TestUnlockFindsEveryUnpushedEdit`,
`TestLockCancelsAQueuedRelease`.
