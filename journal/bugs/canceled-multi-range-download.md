# A canceled download of two ranges ended the replica

**Found by** a model tester of assets (assets 1, with 5 and the first half of 16).

**Symptom.** A reader sent `Range: bytes=0-N,-1000` and disconnected: `panic: send on closed channel`. The page's download did the same, and also returned
unverified ranges of an object that was still arriving. On both routes, two ranges of a corrupt stored copy made a complete, wrong file.

**Cause.** For several ranges `http.ServeContent` reads on a goroutine of its own, which outlives the handler and recovers nothing. Each route had its own call,
and only one had the guard for arriving objects. A stored copy was hashed only by a read from offset 0 to the end.

**Fix.** `lfswire.ServeContent` serves both routes. It answers several ranges with the whole object, so that goroutine never starts. For a range of a stored copy it hashes the whole
copy beside the transfer, and withholds the last read until that has passed. Requests for one object share the hash, whose success counts for 15 s.
At first each request extended that time, so a model tester of the fix kept a later corruption unnoticed.

**Rejected.** Hashing before the first byte, or inside the request: a client that resumes near the end of a huge object would time out at every attempt.
A mutex around the content would have kept multipart replies, but also the goroutine without a recover.

**Cost.** A resumed download reads the whole object once more at the replica, or from its bucket. Not measured.

**Same mistake.** The other callers of `http.ServeContent` and `ServeFile` pass an `os.File`, which may be closed during a read. **Not done:** the server's own goroutines were
listed, but not each one audited for a recover. A replica with a full disk still passes on a peer's range from an offset unverified.

**Tests.** `TestCallersShareAVerificationOnlyForItsLifetime`, `TestSeveralRangesGetTheWholeContent`, `TestNoRangeOfCorruptContentIsComplete`, `TestCorruptSoleCopyIsNeitherDurableNorServedInRanges`.
The third replaces `TestRangeThatEndsEarlyWaitsForTheLastByte`, whose function moved.
