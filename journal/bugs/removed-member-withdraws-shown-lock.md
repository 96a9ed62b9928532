# A replaced machine withdrew a lock that its user had been shown

**Found by** a model tester of the core. A grant at replica c had an unknown outcome. Between `member remove c` and `member add c` its user listed the lock,
and the new c, which had the old `provisional` directory, then withdrew it.

**Cause.** A list protects its locks only if the user has a recent grant at another replica, and it looked only at current members.

**Fix.** It scans the user's grant markers, whatever the membership. A cut-off replica therefore also omits an unlisted lock from a removed member.

**Test.** `TestCutOffReplicaOmitsAWithdrawableLockOfARemovedMember`.
