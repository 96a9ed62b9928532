# Below a subpath, `setup` made every `git lfs lock` fail

**Found by** a model tester of clients.

**Symptom.** With the server mounted at `/vc`, the refusal advised `git causal setup`, which changed nothing.

**Cause.** The helper's key was `credential.http://HOST/vc.helper`. git-lfs asks Git for credentials without a path, so it did not match.

**Fix.** Unless the user has set `credential.useHttpPath`, `setup` also writes the host's key.

**Cost.** That clone's other remotes on the same host use the helper too, as they do for a server at the root.

**Rejected.** Setting `credential.useHttpPath` would hide tokens that the user's helpers have stored by host.

**Test.** `TestLFSLockWorksAfterSetupBelowASubpath`.
