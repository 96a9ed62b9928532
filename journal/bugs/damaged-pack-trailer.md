# A pack with a damaged header or checksum was not patched

Found by a model tester of object storage. After one flipped bit on each replica, a push stayed missing although two replicas had
every object intact.

**Cause.** Patching and exporting opened the pack with the check that had set it aside. Patching also required a damaged entry.

**Fix.** Both ignore the header and the checksum; the objects are hashed anyway. A pack whose entries are intact is rewritten if it
fails its checksum. The entries behind a truncation count as damaged.

**Cost.** One more read of a set-aside pack without a damaged entry, at each attempt.

**Test.** `TestPackWithADamagedHeaderChecksumOrLengthIsRepaired`.
