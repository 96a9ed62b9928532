# An LFS push from inside `.git` found no credentials

**Found by** a model tester of ordinary work.

**Cause.** Git reports no working tree there, so the credential helper of `setup` refused. Only the remote helper looked for it.

**Fix.** The credential helper calls `exportWorktree` too.

**Test.** `TestPushOfAnAssetFromTheGitDirectoryUploadsIt`.
