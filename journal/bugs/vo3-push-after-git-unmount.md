# A replica acknowledged a push after its `git` volume was unmounted

**Found by** a model tester of the operator's fixes.

**Symptom.** `/readyz` failed, but a sole voter accepted the first push to a new repository. The next mount hid its objects.

**Cause.** Only the readiness check used the detection. The outbox was flushed to the bare mount point and trimmed.

**Fix.** Each push, and each trim after its flush, reads the generation of `git`. A lower one fails both until a restart.

**Cost.** One read of a small file per push.

**Tests.** `TestReplicaRefusesPushesOnceItsGitDirectoryIsDetached`, `TestOutboxKeepsItsPacksOnceTheGitDirectoryIsDetached`.

**Rejected.** The flag of the periodic check: it is up to a second late, and would also stop trims for a detached `lfs`.
