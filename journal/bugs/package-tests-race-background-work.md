# Tests under internal/ that failed by chance

Found by a developer's audit, after two CI runs had each failed in one test.

## Method

Reading gave suspects. A temporary build overlay then added random delays of up to 300 ms before each lock, atomic
store, channel operation and goroutine start of a package, and longer ones before each statement of a test.

| Where | Evidence | Cause | Fix |
|---|---|---|---|
| `TestReplicaDoesNotConfirmGitObjectsThatARunningPruneDrops` | 13 of 55 delayed runs | The ref mirror's job also called the test's hook, outside a prune | The test holds `mirrorMutex`, and removes the hook |
| `TestHolderWhoseStoreFailsIsNotTakenForALoss`, and by reading `TestCatchUpWaitsForASlowHolder` | 2 of 55 | The background repair of c completed a majority, so b rightly skipped the object | c fetches nothing during the catch-up |
| `TestOnlyAFetchOfItsRefWaitsForALargePush` | 1 of 55 | An earlier background repair recorded its success after the test's repair had failed. The next repair corrects that, so the product is unchanged | The test repeats the repair |
| `TestAReplicaThatMissedALargePush...`, and by reading `TestSmallPushesReachAReplicaThroughTheLogAlone` | 1 of 135 | A tip is servable before its pull or ingestion has updated the outbox | The tests wait for that end |
| `TestGarbageCollectionDuringTheReplayOfLargePushesFinishes` | A CI run under load | Collections without a pause kept invalidating the replay | At most five collections per push. A mutant with the original deadlock still fails the test |
| `testRetriedSubmit` | Reading | It could compare the submit's output with a tip read before the submit landed | It reads them in the other order |
| `s3test.Start` | Reading | Its ephemeral ports were free for other sockets until SeaweedFS bound them | `testcluster.ReservePorts` |
| `Replica.Pause` | `TestPauseReturnsOnceTheProcessHasStoppedOrEnded` | It returned before SIGSTOP had taken effect | It polls `waitid` |
| `provision.RequestAdminToken`, and so `causald user bootstrap` | Two cluster starts under load; `TestAdminTokenRequestIsRepeatedAfterAHandshakeTimeout` | It gave up after one handshake timeout, although its context had time left | It retries |
| Git commands in the tests of `gitstore`, `workcopy` and `historyreplay` | Reading | A recent Git detaches its maintenance, which then races the removal or copy of the repository | `maintenance.auto=false` |

## Failed attempts and wrong guesses

- Pausing a whole test process at random found none of these, because the background work pauses too.
- `TestManyProvisionalPushesAreReplayedInFewCommands` seemed to depend on the time limit of a batch. It took 1 of its
  11 allowed commands in each of five delayed runs.

## What remains

A test with real replicas makes one attempt per request. If the whole machine stalls for seconds, the replicas rightly
report no majority, and the test fails. That happened at load averages above 300 on 32 cores. Retries in the shared
helpers would hide real losses of the majority, so there are none.

The limit on collections was later removed: see [collections-starve-a-replay.md](collections-starve-a-replay.md).
