# RAFT6: a corrupt archived segment halted the leader

**Found by** a model tester of consensus.

**Symptom.** A follower returned over 64 MiB behind. The leader read a damaged old segment for it, and took no writes until it was restarted.

**Cause.** Every storage error halted the replica, also one for entries that its flushed state already has.

**Fix.** A failed read counts as missing entries. The leader discards its archive, also on disk so that the next start does not meet the damage, and sends a snapshot.

**Test.** `TestCorruptArchivedEntriesAreReplacedByASnapshot`.
