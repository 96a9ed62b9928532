# Cluster tests assumed that no replica lags and no election happens

**Found by** three CI runs beside other work, at load averages of 150 to 650 on 32 cores.

| Test | Cause | Fix |
|---|---|---|
| `TestLargeLockIsAtomicAcrossFaultsBetweenItsPieces` | A list met an election | It repeats a list after `no_quorum` |
| `TestLeaderFencesACutOffReplicaSoThatItsGrantNeverCommits` | By reading: the follower was cut off before it had the first push, and refused the lock instead of proposing it | The setup checks a file at every replica |
| `TestFullReplicaKeepsServingItsProvisionalPushes` | By the logs' times: an election made the majority's push provisional too, so the full replica replayed first | It waits for that push to commit |
| `TestLocksOnTheTrunkDoNotWaitForTheObjectsOfOtherFiles` | Its pack took longer than a lock may wait | It repeats the lock after `unavailable`. `behind` still fails it |
| `TestGrantWhoseClientIsGoneIsWithdrawn` | By the logs' times: the follower noticed the cut before the request, and proposed nothing | After `no_quorum` it heals the links and starts again. It passes with the request delayed until the quorum is lost |
| `TestMixedCatchesChecksThatHideHoldersOrMissingEdits` | By reading: its run of 500 ms ended before a relevant check was answered | It runs until the proxy has changed a reply. Repeating every run without a violation was weaker, a reviewer found |

**A cause in the product.** Elections did not end while log writes took 400 ms or more: see [election-livelock-on-slow-disks.md](election-livelock-on-slow-disks.md).
The logs of the CI failures are gone, so it is not proven that this caused them. These guesses were wrong:

| Guess | Experiment | Result |
|---|---|---|
| Pings wait behind a large push | `TestSmallSubmitLandsWhileALargeOneIsReplicated` with the race detector, 4 runs with their logs | No replica lost its quorum |
| CPU starvation suffices | That test and the lagging-replica and revocation tests, up to 7 clusters on 2 cores | None did, in 25 runs |
| A stall of the whole machine suffices | 30 pauses of all replicas for 3 s, resumed 0 to 600 ms apart, each followed by a lock at every replica | No refusal, but many elections |

**Left.** A replica that stalls for seconds loses its quorum, and most tests do not expect that refusal. Several such failures came during pushes of
megabytes under the race detector. `TestLostDisksAndMembershipChanges` once measured a refusal at 2.3 s, above its limit, which is unchanged.
At a load average of 300, `TestCrashesAndPartitionsUnderCrunch` lost its quorum during the setup, after 14 terms in two minutes. The refusal was right, and the test is unchanged.
`.ci/run` gives each job eight cores for that reason. Do not run it beside other heavy work.
