# A sync undid half of an uncommitted move

**Found by** a model tester of the client.

**Symptom.** `lock --sync` brought back the old path of a moved asset, and the next submit left the asset at both paths.

**Cause.** One changed file that already had the pulled content was taken as proof of an interrupted pull, which excused every
missing file.

**Fix.** A missing file that an update would write always blocks it. The sync then takes only the requested files.

**Cost.** After an interrupted stock pull, the user must get the missing files back first, as the refusal advises.

**Tests.** `TestSyncKeepsAMoveBesideAFileThatAlreadyHasThePulledContent`.
