# An `.lfsconfig` redirected locks and uploads after setup

**Found by** a model tester of access. With an `include`, or with `remote.lfsdefault`, `git lfs lock` printed "Locked" while the cluster had no lock.

**Cause.** The client overrode the endpoint only if the file had a literal URL for `lfs` or for the clone's remote.

**Fix.** Every setting that can select an endpoint counts: `include`, `includeIf` and all of `remote`. So do a line feed in a value and an equals sign in a section's name,
which Git LFS reads as another key, and a symbolic link. The import reports the same settings.

**Rejected.** An override in every clone. `lfs.pushurl` applies to all remotes, so `git remote add` and `git lfs push --all`, the usual way to leave a server, would upload nothing in any clone.

**Cost.** None for a repository without such a file. With a second remote, a harmless `remote` section now gets the notice too.

**Test.** `TestLFSConfigThatSelectsAServerIndirectlyIsOverridden`.
