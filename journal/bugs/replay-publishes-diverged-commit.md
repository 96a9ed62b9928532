# A diverged commit reached main through a colleague, unasked

**Found by** two model testers, one of the core and one of the access rules.

**Symptom.** A colleague pulled a provisional commit, which then diverged or was denied by a rule. It landed on `main` by three routes: in a branch that the colleague
had pushed in the same office, as the copy that `lock --sync` rebased, and beside a squash for which `submit` sent `-o land` by itself.

**Cause.** The check exempted every replay, and any pusher whose own diverged push had the commit. It knew a commit by its id only, skipped merges, and took `-o land` for consent.

**Fix.** See [one list of checks](../one-list-of-push-checks.md). Only `-o land=COMMIT` publishes another user's diverged commit. A replay that has one diverges, and leaves its pusher as recorded.
A replay also waits for another user's earlier push that it contains, which a suspended token can hold back.

**Cost.** A branch that starts from a provisional commit diverges with it. Plain `-o land` no longer publishes such a commit.

**Test.** `TestEveryPathPassesEveryCheckOfAPush`, `TestDivergedCommitInAnotherUsersReplayNeedsAChoiceByName`, `TestReplayWaitsForTheSuspendedPushThatItWouldPublish`.
