# With `merge.renames=false`, an edited sidecar stayed at its asset's old path

**Found by** a model tester of the client, with a seeded fuzzer.

**Symptom.** A user with `merge.renames=false` or `diff.renames=false` had committed a sidecar edit, and took another branch's move of that asset.
The sidecar's delete was "Not taken", and the next submit published the GUID at both paths. A submit over such a move stopped at a false conflict.

**Cause.** `git merge-tree` reads those settings in Git 2.56, so the edit was a modify/delete conflict at the old path. Git 2.39 ignores them there.

**Fix.** The client's merges set `merge.renames=true`, as they already override `merge.directoryRenames`.

**Wrong guess.** Two consecutive moves were suspected first, because the attempts to reproduce it ran Git 2.39.

**Test.** `TestSidecarEditFollowsAMoveWithRenameDetectionDisabled`, which fails without the fix only with the newer Git.
