# An independent check of degraded replicas, quotas and merged submits

The checker's author wrote none of the code under test, until the fixes below.

## Promises

| | Promise | Rule in the record |
|---|---|---|
| P1 | One live lock per file and scope, also across a failover | No two locks are certainly live together; a released lock never returns; each lock comes from a request that was not refused; a request id has one outcome |
| P2 | An edit comes only from the holder, on the head, and survives | Each acknowledged edit is exactly one link, on its predecessor; every replica ends with the same refs, chains and objects |
| P3 | A branch that lacks an edit gets no lock, and the refusal names the revision | Each grant's base and branch contain the head; each refusal names the head |
| P4 | A conflicting push is refused; a release is visible within 5 s | A refused push is unreachable; each release reaches each open stream, unless its replica is paused |
| P5 | A minority refuses locks and edits, and serves the rest | It decides nothing, marks its reads as stale, and takes mergeable pushes, which end up reachable |
| Submits | A submit lands at most once, and is never copied | One commit and one landing per message. A submit of 330 kB lands neither after its refusal, nor after its branch was rewound |
| Availability | One failed replica, or one cut link, fails no request at the others | No such request fails, and every replica is ready after each fault |
| Degradation | Only a faulty replica is degraded, never a majority; a full disk needs no restart | The status of each replica during the fault; the healthy ones grant from its fifth second on |
| Quotas | A flood stays within its quota at each replica, can release, and fails no other user's request | Its lock count, and all other answers meanwhile |

## Method

Three voters run as processes, each on its own ext4 image, with packet-level links of 66, 81 and 140 ms. About 85 clients record every request with its start, end and reply.
A seccomp filter delays or hangs syncs, SIGSTOP starves a process, a file takes every free block, and a power cut discards unsynced writes. A flood offers 2,000 lock requests,
500 lists and 1,000 watches a second for 10 s, on 1,900 connections, with a quota of 3,000 locks. The 32 cores had a load average of 60 to 380, so no latency was measured.

| Run | Commit | Seconds | Requests | Faults | Findings |
|---|---|---|---|---|---|
| 1 | cc38d9b3 | 100 | 39,133 | 7 | None |
| 2 | Near cf059d3a, with its changes | 300 | 102,444 | 24 | 1, 2 and 9 |
| 3 | Near 1a99e19a, with its changes | 240 | 66,329 | 21 | None |
| 4 | 1a99e19a | 240 | 59,684 | 22 | 9: the run fails |

That is 267,590 requests and 74 faults: 9 of slow syncs, 13 hung volumes or disks, 3 starved processes, 5 full disks, 6 floods, 12 power cuts, 4 kills, 5 pauses, and 17 partitions or cut links,
of which 5 ended in a kill. The record has 66 large submits around hung `git` volumes with a known outcome.

No run had a second holder, a lost edit or a submit whose changes landed twice. With one record corrupted into a second holder, a lost link or a refused push that landed, the checker fails.

The checker counts two documented exceptions, and does not fail on them: a stock grant on a stale working copy with `--require-base=false`,
and a lock whose replica died before its reply, or whose reply was lost. Three of its own rules were corrected after a run. It also counts the refusals of a degraded replica during a flood, on which it first failed:

- It counted a submit and the merge that lands it as two landings.
- A submit that is provisional at one replica and accepted at another gets a second merge with its subject, from the replay. That merge must now change no file.
- It required grants after the fifth second of a fault that lasted 3.7 s.

## Findings

| | Finding | Change | Test |
|---|---|---|---|
| 1 | A replica could not lead for 10 s after its degradation had ended. When a link between the other two was cut then, one office had no majority, and 516 requests failed | That ban lasts 0.5 s, and a higher cost the rest | `TestRecoveredReplicaLeadsWhenALinkOfTheLeaderIsCut` |
| 2 | The carry of a revert was accepted without effect, and the next lock was refused as behind. No read set covered the revision in its trailer, so a lagging replica ignored that trailer | The push requires the absence of that revision's membership | `TestTrailerCarriesARevertThatTheViewOfItsEvaluationLacks` |
| 3 | Wait queues had no quota. A user with a quota of 10 locks reserved a million files in 22 s, and a follower's resident memory grew from 114 to 946 MiB | The lock quotas also limit queue entries | `TestQueueEntriesHaveAQuotaBesideTheLocks` |
| 4 | Refs had none. 300,000 branches took a follower to 1,293 MiB. Private branches are refs too | A quota of the refs that a user pushed last, weighted by name length | `TestRefQuotaRefusesOnlyNewRefsOfItsUser` |
| 5 | By reading: a lock request that exceeded the quota only with files that its user held got no reservation, so concurrent ones could each take the remainder | Such an evaluation is repeated with a reservation | `TestConcurrentRequestsThatRepeatHeldFilesStayWithinTheLockQuota` |
| 6 | In a cut-off office, HAProxy saw its own replica fail before the checks of the others timed out. It switched to an unreachable one and stayed, so the office had no reads. A start did the same | It leaves a replica after four failed checks, enters none after one, and does not switch in its first 5 s | `TestLoadBalancerOfACutOffOfficeKeepsItsReplica`, `TestLoadBalancerThatStartsInACutOffOfficeKeepsItsReplica` |
| 7 | Open: each deleted branch name keeps a resident marker, about 0.5 kB, and no quota counts it | The README lists it | |
| 8 | With a branch name of 963 bytes and a description of 256, a lock takes 2.7 kB instead of 1.3. The count bounds that, but one user at all quotas can take over 1 GiB | The docs have the figures | |
| 9 | Open: in 2 of 6 floods the flooded leader became degraded, and blamed its disk. In run 2 it refused 62 requests of others. In run 4 it handed over only after 7 s: all offices had almost no grants for about 4 s, and 77 requests at the others ended as `no_quorum` or unknown. It had `GOMAXPROCS=2` at a load average near 380, and the record cannot separate that from the flood. Repeat it on an idle machine | | |

Findings 3 to 8 are from reading and bounded experiments. With three voters, at most one can be degraded, because each needs both others to be faster. No record had two.
Leadership was not seen to flap, but it moved to a replica with a hung volume for 1 s when another voter restarted.

`TestRebootDuringARejoinDoesNotStopTheCluster` had its timeout raised from 10 to 25 s when the wait for a retirement grew from 1.5 to 15 s.
That left 10 s for the rejoin instead of 8.5, so it is now 23.5 s. The timeout only sets the scenario up, and the check of progress afterwards is unchanged.

The flood is a fault of `TestFloodsUnderCrunch`, and of every run with `-duration`. It is not among the required faults of another test, whose seeded order would change.
`TestOtherUsersGetEveryGrantDuringAFloodOfTheLeader` requires each of 150 grants in the flooded repository.

## In CI

Beside both runs of `test/artist`, at a load average near 200, replicas of `test/faults` lost their majority without a fault. Those jobs now run one at a time, after the others; the tests are unchanged.

**Open.** One run of `TestCrashesAndPartitionsUnderCrunch` broke "reads and mergeable pushes continue" once. A cut-off replica's branch moved between a push's advertisement and its pack. The
refusal said "fetch first", but had the code `no_quorum`, which `reportProvisionalPush` gives every local verdict, and the checker accepts only `ref_moved`. No fix was tried. Whether another writer or a
newly complete tip moved the branch is unknown.
