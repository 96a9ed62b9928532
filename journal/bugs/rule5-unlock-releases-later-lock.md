# `-o unlock` released a lock that was granted after the push

**Found by** a model tester who checked recorded requests against the promises. The replica that took a push paused just after the commit. The
user locked the file again at another replica, and the resumed push released that lock too.

**Cause.** A carried file is not in a push's read set, so a second step releases the locks that the push's view missed. It released whatever the pusher held by then.

**Fix.** That step knows the push's sequence number. It keeps a lock that was granted after it, or that a lock request has returned since.

**Cost.** Repeated requests are recorded by a hash of the file, so a collision can keep a missed lock.

**Test.** `TestPushWithUnlockKeepsALockGrantedAfterItCommitted`, for a push and a submit.
