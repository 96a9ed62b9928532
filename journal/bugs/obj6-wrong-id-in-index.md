# A repack hid a flipped bit in an index

Found by a model tester of object replication. After one flipped bit and a merge, no clone from that replica succeeded, disk
replacements spread the damage, and `verify` exited with 0.

**Cause.** `git pack-objects` copies an entry under the id in the index, and writes new checksums. Scrubs and pack copies checked
only checksums.

**Fix.** A prune and a large merge verify their inputs after git has read them. A scrub, `verify` and a pack copy hash every
object, which also repairs what earlier releases left. A missing object below a stored commit starts a scrub.

**Cost.** Those now resolve every delta, as a restore does. The time at the design scale was not measured again.

**Test.** `TestWrongIDUnderValidChecksumsIsNotCopiedAndIsRepaired`, `TestPruneRefusesACorruptIndex`.

**Rejected ideas and surprises.** The original script already passed, because small merges had moved into the server, which
verifies their inputs. The other paths still had the bug.
