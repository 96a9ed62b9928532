# `git pull --rebase` dropped the commits of a blocked replay

**Found by** a model tester of the core, by reading. A regression of [the omission of tips](blocked-replay-prevents-locks.md).

**Symptom.** After 16 seconds of failed replays, the replica served the committed tip. `git pull --rebase` took the provisional
tip from the reflog as its fork point, and dropped its commits until the replay.

**Cause.** The remote helper stops such a pull if `revisions/missing` names the commits. That reply was stale while the journal had any entry, so the helper ignored it.

**Fix.** While a replay is blocked, the reply is stale only for a missing revision of a branch whose provisional tip is still served.
The clone then behaves as at any other replica: it rewinds the remote-tracking ref, and stops one pull.

**Open.** Without setup, the commits are still off the local branch until the replay. By reading, that also holds for a clone that has a second waiting push whose tip is still served.

**Rejected.** The server cannot tell a rebasing pull from another fetch. Serving authors their provisional tip would hide committed edits from them and prevent their locks again.
A merged tip needs the merge that keeps failing. Reporting a served tip as missing would stop every pull, since each fetch restores it.

**Tests.** `TestPullWithRebaseKeepsTheCommitsOfABlockedReplay` and `TestKnownIssueStockPullWithRebaseDropsTheCommitsOfABlockedReplay`.

**Review of the earlier tests.** Since `TestFailingReplayDelaysOnlyItsBranchAndReportsItsCause` pulled first, its refused push named the committed tip,
and its check for "has moved" could not fail. It now also pushes to a branch whose provisional tip is served.
