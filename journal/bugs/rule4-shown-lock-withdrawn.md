# A lock was shown to its user and then withdrawn

**Found by** a model tester of the journal's known limits. After an unknown outcome, `git lfs locks` at the cut-off replica, or a running
`git causal locks --watch`, showed the lock for the whole partition. Its user edited the file, the grant was withdrawn, and another user got it.

**Cause.** Only current lists, checks and chains wrote the marker that stops a withdrawal. The feed was left out on the argument that it
shows the withdrawal too, which comes too late for someone who has worked for an hour.

**Fix.** The feed, and a refusal that names the caller's own lock, write the marker before they answer. A replica without a majority
cannot write it, so it omits the caller's locks that could be withdrawn. The proposed fix omitted only those that the replica itself had
abandoned. A second cut-off replica cannot know of that, so it also omits any that another replica granted since the user's last list.

**Cost.** A stale list can lack a valid lock of its caller. Each message of the feed reads the state once more, and waits for one write
after a grant to its user at another replica.

**A second fix.** A stale reply of `changes` is made of pages that all users share, and omitting a record there would lose it from the
client's view for good. So it is refused with `no_quorum` if it has such a lock of its caller, and that user's view stays as it was until a majority answers.
The web reports of contention and unlanded heads now write the marker, or omit the lock, as lists do.

**Tests.** `test/artist/shownlock_test.go`, and `TestReportsKeepOrOmitALockThatMayBeWithdrawn`.
