# Flaky tests of the packages

**Problem.** CI failed on one test that had passed before: the simulation listed a log directory, and a file in it was gone.

## How they were found

- **Pauses.** Each package's test program ran with the race detector, in shuffled order, while SIGSTOP paused it for random times of up to 0.6 to 3 s.
  The load average was 80 to 350 on 32 cores. Most packages with goroutines ran 5 to 60 times; those with clusters ran 5 or 6 times, without pauses.
- **Long links.** Three echoes of 5 ms make a link long, which a busy machine does to loopback too. That switches on packets, compression and the encoding of LFS objects.
  The packages with peers ran once with `minLongRoundTrip` set to 1 ns, through `go test -overlay`.
- **More random cases.** Each property ran 1,500 to 30,000 cases, against 100 in CI. Each fuzz target ran for a minute, and `FuzzParseConfig` for 203,000 inputs. None failed.

## Causes

| Test | Cause | Change |
|---|---|---|
| `TestStalledStateMachineBoundsTheLog`, and potentially each simulation | The log renamed its end marker on a goroutine, in real time, despite `IsSynchronous`. Directory listings and crash images raced with it | `Append` renames it itself in that mode. 40 seeds then gave equal traces in three runs each |
| The log's power loss tests (found by reading) | A rename of `vfs.MemFS` takes two steps, so a concurrent sync could store a directory without a marker | The tests' file system makes it atomic |
| Most of `internal/consensus` at once | With under one core for 12 clusters, no TLS handshake ended within a dial's 2 s, and the repeated dials kept the process saturated | At most four clusters run at a time |
| `TestSnapshotOfANewLeaderSupersedesARunningTransfer` | It moved leadership by a longer round trip, which does not move it to a voter that has paused | It stalls the leader's state machine |
| `TestDegradedLeaderNamesItsCauseAndItsOfficeFailsOver` | Degradation is relative, so it ends when the machine delays the other voters too | It judges the first observation during which the replica's log shows no change |
| Six tests of `internal/server/feed` (found by reading) | Encodings expire after 2 s, a late publisher sends larger batches, and an idle stream may still be in its first write | They run in virtual time |
| `TestRaftStreamNamesBothEnds` | A compressed stream ends with `io.ErrUnexpectedEOF` | It expects the error of the link's kind |
| `TestSnapshotResumesAfterItsConnectionsBreak` | On a long link no single connection reached the proxy's limit | The proxy counts the bytes of all connections |

With pauses, `internal/consensus` failed 5 of 5 runs until both of its changes were made, and 1 of 20 afterwards.

## Not fixed

These failed only at a load average above 300, while the tests' own processes also competed for about five cores.

- The one remaining failure of `internal/consensus` was the collapse of handshakes, with two threads. A dial timeout that grows would end it, but would also delay
  the reconnection after a partition, which was not measured.
- Tests with clusters expect a majority unless they take it away. Replicas that waited seconds for a core refused a push, or took it provisionally.
- `TestResumedUploadResumesItsForwarding` and `TestOneFetchFeedsTheStoreAndAllReadersWhileItStreams` failed together in 1 of 12 runs. A peer connection that timed out would explain both.

## Wrong guesses

- That those two tests fail on a long link. They pass on one.
