# A push was refused, or took quadratic time, because of local cherry-picks

**Found by** a tester of the operator's tools, who reviewed the fix in `replay-accepts-lost-revert.md`.

**Symptom.** A commit was reverted, cherry-picked to a branch, and merged later. A push of that history was refused for a lost revert,
also a first push and `git causal resend`. A first push with 1,200 backports and 2,400 merges took 53 seconds.

**Cause.** `findUnrecordedCopies` ran for each push with a merge, and cannot distinguish a cherry-pick from a server's copy.
`listLostReverts` then checked each merge against each of them.

**Fix.** It runs only for a replay. A replay of such a cherry-pick can still diverge, and the commands in its notice land it.

**Open again.** A direct push to the majority can drop a revert through a copy that only a cut-off replica's journal records.
[A later fix](pull-of-unreplayed-copy-drops-revert.md) covers most of that.

**Tests.** `TestPushMayMergeALocalCherryPickOfARevertedCommit`.
