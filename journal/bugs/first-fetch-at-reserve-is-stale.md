# The first fetch at a replica without room for a push got the old tip

**Found by** a model tester of the core.

**Symptom.** The fetch that first found the disk full got the earlier tip or a 503, although a peer could answer it.

**Cause.** The listing turned the full disk into a stale list, so nothing forwarded the request.

**Fix.** A stale listing for a fetch fails as a full disk if a peer can answer it, and `ls-refs` passes that error on.

**Test.** `TestFullReplicaRefusesAnOlderTipThanAPeerHasServedForIt`.
