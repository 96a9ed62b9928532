# `git causal prune` deleted the last intact copy

**Found by** a model tester of assets (assets 8). It was the stated limit of [the earlier fix](obj5-prune-of-the-last-copy.md), K18.

**Symptom.** A sole voter's copy had a flipped bit that no read had met. Prune deleted the clone's copy, and the version was gone.

**Cause.** `objects/durable` compared sizes.

**Fix.** If all copies are in one store, the nearest voter hashes each before it counts. The reply has keepalives meanwhile.

**Cost.** With one store, a prune makes the server read everything that it deletes. Copies in two stores are not hashed: each was verified when it arrived, and
both would have to decay between two scrubs.

**Test.** `TestCorruptSoleCopyIsNeitherDurableNorServedInRanges`.
