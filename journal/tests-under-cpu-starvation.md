# Tests that depended on the machine's speed

**Found by** a CI failure of `TestConnMovesToTCPWhileUDPIsThrottledOrLossy/lossy`: 2.4 MB by TCP, and 8.9 MB by UDP.

## The choice of the carrier was right

On two cores beside four busy loops, the test failed in one of five runs. A trace of `carrierChooser` in a failure showed that it moved to TCP as soon as it saw the losses.
TCP, through the test's proxy, then carried 0.67 MB/s, which is not clearly more than the 0.52 that UDP had measured. So it returned to UDP, which then carried 1.1 MB/s. The byte ratio was an assertion on CPU time.

- The simulation now has a TCP carrier. With ten seeds it asserts the same ratio for the same 8 MiB, and that the transfer stays on TCP after the comparison.
- The socket test waits until the path prefers TCP, and requires a transfer without any datagram.
- A starved sender stayed below the throttle of 300 packets a second for up to 33 s, and rightly saw no loss. The socket test's throttle is now below the sender's lowest rate. Beside eight busy loops it then took at most 7.3 s, in 17 runs.

## Others, found by reading

| Test | Dependence | Change |
|---|---|---|
| Four tests of `client`: failover, probes and degraded replicas | A stub had to answer within 1 or 2 s | `synctest`, with replicas on pipes |
| Two deadline tests of `feed` | A watch had to start within 1 or 2 s | `synctest` |
| `TestConcurrentSubmitsLandAsMergesInFewCommands` | 32 submits had to arrive within eight commands of 500 ms | The first command waits until all others are queued. The limit falls from 8 commands to 2 |
| `TestSubmitThatHangsAtTheLeaderRunsAtItsOwnReplicaAndLandsOnce` | The leader had to reach its proposal within the follower's 2 s | 15 s. The dependence remains, because the product's timer is what the test exercises |

The load driver's tests cannot use `synctest`, because it sleeps with a system call. They passed beside busy loops.

## Left open: clusters that never form

Below some share of CPU time, clusters stop making progress instead of slowing down. Seven tests of `internal/consensus` with the race detector, on two cores beside two busy loops at a load average
of 200, all timed out after two minutes. Four of them without the loops took under 10 s. Replica processes with a tenth of a core each did the same in `internal/server/submit`.
In a profile, a fifth of the time went to TLS handshakes: a Raft dial ends after 2 s, and is repeated after 50 ms.

Giving TLS the rest of the 5 s of `handshakeTimeout` did not help, in two runs of each version, so that change was dropped. A backoff was not tried: it would delay recovery from a cut link, which the fault tests limit.
This is why `.ci/run` reserves cores for each job, and must not run beside other heavy work.

## A full run at a load of 550

Three tests of `test/artist` failed in a full run of ab237905 that shared its 32 cores with other work: `TestLeaderFencesACutOffReplicaSoThatItsGrantNeverCommits`,
`TestCommittedGrantWithALostAnswerIsWithdrawnUnlessItsUserWasTold` and `TestStaleChangesShowNoLockThatIsThenWithdrawn`. Each got `no_quorum`, which was the right answer.
The last two cut a link, and need their request to be proposed before the follower notices. In the first, the healed follower lost its majority again, by its log.
A follower gives up its leader 300 ms after the links to it are cut, so that was the time that a request had.

The request now comes first (`test/artist/lostgrant_test.go`). The follower's log syncs are blocked, so it proposes but cannot apply. The test waits until another replica lists the lock, and only then cuts the links.
For a grant that must stay in a link, only the follower's outgoing links are cut, which leaves it the whole quorum timeout. Two tests proved the end of the withdrawals by a second cut, which also passed if its grant never committed.
They now wait until the follower's file of abandoned grants is empty. All these tests still assume, like every test with a cluster, that no process stalls for the quorum timeout of 1.5 s.

## Links that the test process relays

Every `no_quorum` in repeated runs of `test/e2e` with the race detector was in a cluster with `ProxyAllLinks`, and several such clusters lost their majority in the same second. The proxies run in the test process.
A loopback echo inside that process showed the delay, with the 11 heaviest of those tests:

| Clusters | Cores, shared with other work | Longest echo | Failed runs |
|---|---|---|---|
| 11 | 8 | 0.5 s | 0 of 11 |
| 22, in two processes | 12 | 9.1 s | 10 of 44 |

- **Wrong guess: "the proxies wait for one of Go's processors."** With `GOMAXPROCS=128` in place of 32, the longest echo still took 5.4 s, and 4 of 22 runs failed.
- **Wrong guess: "`generateText` occupies the process."** It takes 0.3 s for 4 MiB.
- **Change:** `.ci/run` gives that job 8 parallel tests in place of 12.
- **Left open:** what delays the process was not found. Proxies in a process without the race detector were not tried.

## Found by repetition and by reading

| Test | Cause | Change |
|---|---|---|
| `TestSparseCloneIsSearchedAndExtendedByKeyboardAndNamesStayText`, in 1 of 3 runs | A row follows the sparse patterns, which a download writes before its files | It waits for the job's result. 20 runs passed |
| `TestObjectsLeaveRoomForTheLogAndAFullDiskGivesAClearError`, once | git-lfs 3.8.0 panicked with "send on closed channel": it was still sending 2 MiB after the refusal had ended its queue. The early refusal stays, because it saves the rest of an upload | git-lfs sends 128 KiB, which the replica reads first. The Go client sends the 2 MiB |
| Tests that write a hook or a script. No failure was seen | A process that another test forks keeps the file open until its `exec`, which makes an execution fail with `ETXTBSY` | `testcluster` writes files under `syscall.ForkLock` |
| Tests on the shared cluster of `test/e2e`. No failure was seen | Its replica stalled for 1.9 s, at about the time of the 48 MiB of `TestCutTransfersRepeatAtMost16MiB` | That test has a replica of its own |

## Two failures on an idle machine

| Test | Cause | Change |
|---|---|---|
| `TestImportUploadsAgainWhatWasCollectedBeforeItsPush`, every time | The import now uploads through the bulk path, which stores objects after its reply. The test's one collection found none | It collects until an object is gone |
| `TestClickActsOnlyOnTheStateThatItWasMeantFor`, once | By the page's text, a status had seen the file absent: the test's write deleted it first. No status runs during a job, so that result stayed | The page's tests replace a file by one rename. It then passed 23 runs under contention |
