# CONN4: with `submodule.recurse`, a sync deleted a submodule's asset

**Found by** a model tester of proxies and stock clients. `lock --sync` exited 0, and a submodule's LFS file was gone from disk.

**Cause.** The checkout recursed with the parent's `lfs.url` in its environment. The submodule's filter asked the wrong repository after Git had removed the old file.

**Fix.** [Updates](cli1-failed-write.md) never recurse. `git submodule update` brings a submodule up to date, as without that setting.

**Test.** `TestSyncAndSubmitWithSubmoduleRecursionKeepTheSubmodulesFiles` in `test/artist`.
