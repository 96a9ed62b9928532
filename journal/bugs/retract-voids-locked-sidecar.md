# A retract voided a sidecar's edit that another user had locked and built on

**Found by** a model tester's recorded load.

**Symptom.** A replica that had not applied bob's lock of an asset accepted alice's retract of its `.meta`. Bob's acknowledged commit then had a void sidecar.

**Cause.** The retract read the records of the whole group, and required only those of the voided files.

**Fix.** The chain rule's reads [join the read set by default](../read-set-by-default.md), with their group.

**Test.** `TestWriteOnAnOldViewGetsTheAnswerOfACurrentOne`.
