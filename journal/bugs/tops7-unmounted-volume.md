# A replica stayed ready after a volume was unmounted

**Found by** a model tester of the operator's tools.

**Symptom.** `/readyz` was 200 without any object.

**Cause.** The generations were read only at the start.

**Fix.** They are read each second and before each write. A lower one fails `/readyz` until a restart.

**Tests.** `TestReplicaIsUnreadyOnceAnObjectDirectoryIsDetached`.
