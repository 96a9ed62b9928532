# OBJ5: `git causal prune` deleted the last copy of a lost object

**Found by** a model tester of proxies and stock clients.

**Symptom.** The stores had lost an old version, and `causald verify` said so. A prune then deleted it from the one clone that could have supplied it again.

**Cause.** Prune took a download batch for proof, and that answers from the replicated records without asking a store.

**Fix.** Prune asks `POST {R}/objects/durable`, which lists an object only if it has a record and a majority reports it in its stores, with its size.

**Rejected.** The upload batch checks stores, but needs write access and is content with one copy. A flag in the download batch would be ignored by
an older server, whose answer would then pass for proof; an unknown route is refused.

**Limit.** The stores report sizes and do not hash, so corruption on every replica that `verify` has not yet found still counts as a copy.
Stock `git lfs prune --verify-remote` uses the download batch.

**Test.** `TestPruneKeepsAnObjectThatTheServerHasLost` in `test/artist`.
