# An independent check of the speed work on the grant path

Method: the changes after `45f7d8a0` to the log, the transports, the state store, lock requests, grouped uploads, `want-ref` and the client's
failover were read against P1 to P5. Three suspicions that no test covered got a test each. No cluster was run for this check.

**No defect was found, and no product code changed.**

## Tested

| Suspicion | Test | Result |
|---|---|---|
| A power loss during a spare file's rename or a background removal loses a record. The cluster simulation runs both synchronously | `TestAcknowledgedRecordsSurviveAPowerLossBeforeEachFileOperation` opens the disk as of every file operation, with none and with all of the unsynced data | Holds. The test fails without the sync of a segment's first record |
| The read cache or its filter keeps an old version of a marker that is no longer resident, so replicas disagree about a command | `TestCachedAndFilteredMarkersFollowLaterMerges` | Holds. The test fails if merges skip markers in the cache |
| A message above the control stream's 32 KiB compression window breaks the stream | `TestRaftStreamOnALongLinkDeliversEachWriteAtOnceInFewerBytes` now sends 5 MB on that stream too | Holds |

## Only read

| Change | Why it is safe |
|---|---|
| Usage without a mutex | An overlay is sealed only between two runs of `Apply`, so a run's usage goes to the overlay that has its writes. No command's result depends on usage |
| Limited predictions of a release | A request without a slot takes the read barrier before it is refused. A deferred call frees the slot |
| Fewer streams between readers | A stream opens with its first message, and pings open all three once either end is a voter or a learner. Each message sets the write interval anew |
| Repeats and pacing | They change when bytes are sent, not which. A refused repeat is skipped, so the sender does not spin |
| Concurrent syncs | The renames start after all syncs have succeeded |
| Grouped uploads | Each store reads an object's bytes to their end also if it has the object, so a repeated group keeps its framing |
| `want-ref` | It omits the same private refs as a listing, with the reply of an absent ref, after a current authorization. The client moves no ref from its reply |
| The client's memory of a degraded replica | It selects only the first replica to try |

## The new tests of those changes

None asserts on real elapsed time: the transport's tests use the simulated clock, and the client's use `synctest`. The tests of predictions and of the client
passed 30 runs with the race detector, and those of pacing and of the readers' traffic 5 runs without it.

## Remaining limits

- A client returns to its own replica only if `/healthz` answers within 25 ms. One that is farther away waits for the marker's 30 s.
- A measured capacity limits short transfers for 5 minutes, so an underestimate costs throughput for that long.
