# A sole voter served a log that it knew to be old

**Found by** a model tester of recovery and import.

**Symptom.** The only voter started from an older copy while its read replica was down. It logged that it had lost writes, elected itself,
and granted a held lock again.

**Cause.** A copy resumes once every other voter has answered, because one of them has each committed entry. With no other voter that holds
vacuously. Read replicas were not awaited.

**Fix.** A sole voter whose witness is ahead waits for its latest disk or for `recover`, which raises the epoch. After a reboot or a copy it
waits for its read replicas too.

**Cost.** A sole voter that reboots while a read replica is down needs `confirm-disk`.

**Left.** A rollback of the whole machine of a replica without any peer cannot be told from a reboot.

**Tests.** `TestSoleVoterWithLostWritesWaitsForItsCurrentDisk`, `TestRebootedSoleVoterWaitsForItsReadReplica`.
