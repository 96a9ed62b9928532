# A save in Blender ran a command that another writer had pushed

**Found by** a model tester of access. A directory with `HEAD`, `objects`, `refs` and a `config` that sets `core.fsmonitor` ran that command at each save of a `.blend` file in it.

**Cause.** The add-on ran Git in the file's directory, and Git's discovery takes such a directory for a repository.

**Elsewhere.** `git causal`, typed in that directory, opened the same repository, and `clone` and `login` read its credential helper. The add-on also started programs by name, which
Windows, or a relative entry of `PATH`, looks up in the current directory. The server runs Git with `GIT_DIR`, or in a directory with files that it has named, and was not affected.

**Fix.** The add-on runs Git only in the root, and searches only the absolute directories of `PATH`. Each call of the client whose directory may be no root has `safe.bareRepository=explicit`.

**Rejected.** That setting for every call would reach users' hooks, and break those that use a bare repository. Git ignores it in a clone's own configuration, so `setup` cannot protect stock Git.

**Cost.** `git causal` refuses to run in such a directory. Windows was not run.

**Tests.** `TestPushedDirectoryIsNeverTakenForARepository`, `TestAddOnRunsNoProgramFromTheCurrentDirectory`.
