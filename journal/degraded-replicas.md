# Degraded replicas

**Problem.** Crashes and partitions were handled, but nothing short of them. A leader whose syncs took 0.8 s kept leading, and
passed every probe. A hung `git` volume at the leader blocked large submits in all offices. A full disk needed a restart.

## Measurements

Three replicas as real processes on `tmpfs`, with packet-level links of 66, 81 and 140 ms. Syncs were delayed by a seccomp filter, and the
process was starved by SIGSTOP. Each figure is one run of 18 s per fault, with 5 to 8 commands per office. The 32 cores had a load average of
about 12 for eb6fd39c and of over 100 for the new code, which adds 0.03 to 0.1 s to its figures. So they show the outages, and do not prove the target of one trip + 100 ms.

| Fault at the leader | `git causal lock` in its office, eb6fd39c | Now, from 5 s after the fault began | Handover, eb6fd39c; now |
|---|---|---|---|
| None | 0.12 s | 0.14 to 0.21 s | |
| Syncs of 0.2 s | 0.41 s | 0.20 to 0.29 s | Never; 2.4 s |
| Syncs of 0.8 s | 1.6 s | 0.27 to 0.37 s; 0.20 to 0.22 s in an earlier run | Never; 2.4 s |
| Syncs of 3 s | One command took 17.4 s | 0.14 to 0.21 s. The command in flight took 2.2 s | 1.1 s; 1.5 s |
| Pauses of 0.25 s | 0.50 to 0.76 s | 0.17 to 0.26 s | Never; 3 s |
| Pauses of 0.6 s | 1.1 s | 0.22 to 0.24 s | By an election |

Without the central office, one trip is 140 ms for everybody. The clients reach every replica over loopback here, so a real failover adds the
user's own round trips to the other office. Stock lock requests at the degraded replica were slow, and are now refused.

| Fault | eb6fd39c | Now |
|---|---|---|
| The leader's `git` volume hangs: a submit of 400 kB | Over 20 s in all three offices; all probes pass | 1.2 to 1.7 s; `/readyz?quorum` names the volume |
| Its `lfs` volume hangs: a stock upload in its own office | Over 20 s; all probes pass | The same wait, but `/readyz?quorum` names the volume |
| A real `tmpfs` is filled, and then freed | No grant until a restart | Grants after 5.4 s, which include catching up on bulk locks |
| A voter reboots, and one link comes up 4 s late | Its log is erased | It keeps its log. Its office waits 5.9 s, against 5.3 s |

### On an idle machine

The same cluster ran three times on 12 cores of a 32-core virtual machine, with at most 0.2% of the CPU time stolen. The build is that of [the cost of the rules](cost-of-the-rules.md).
The faults followed each other, 10 s apart, each at the leader of the moment. Starvation put the process on one core at nice 19, beside four busy loops.
Cells are the p50 / maximum of `git causal lock` in ms, over 11 s from 5 s after the fault began, for the runs in order. A cell has only about 3 to 6 commands, and none failed.

| Fault | a | b | c | One trip + 100 ms |
|---|---|---|---|---|
| None | 97 / 97, 102 / 104, 99 / 100 | 100 / 102, 103 / 104, 98 / 103 | 112 / 113, 117 / 118, 113 / 114 | |
| Syncs of 0.8 s at a | 173 / 176, 173 / 177, 171 / 172 | 173 / 173, 174 / 176, 172 / 173 | 175 / 175, 175 / 177, 172 / 174 | 240: met |
| Syncs of 3 s at b | 119 / 133, 114 / 116, 112 / 117 | 115 / 117, 114 / 116, 112 / 115 | 116 / 125, 116 / 117, 115 / 117 | 181: met |
| a is starved | 182 / 184, 174 / 174, 176 / 177 | 181 / **416**, 179 / 180, 177 / **2,027** | 179 / 181, 175 / 177, 173 / 176 | 240: met at p50, missed in b in two runs |

Leadership moved about 2 to 4 s after each fault. The slow commands in b were not traced. A likely cause is the sequence of faults: b's clone still remembered
b as degraded, and so tried the starved a first. [Later runs](lock-request-cost.md#the-starved-leader) confirmed that, and found a second cause.

## Decisions

**Slow is relative.** An absolute limit would stop a cluster whose disks are all slow. So pings carry one number, the worst delay as a percentage of
its limit, and a replica needs a majority of voters with a quarter of its own. The fastest majority can then never refuse. A flag "I am slow" was
considered and dropped: with syncs of 105, 90 and 90 ms the first replica would refuse, and with 3,000, 120 and 120 ms it would not.

**Two seconds of slow time, not one slow operation.** Slow time counts up and other time down, so a starved process, whose long gaps alternate
with short ones, is judged like a slow disk. One pause counts as at most 0.7 s. Otherwise a resumed virtual machine would refuse locks just when it works again.

**The return to leadership backs off.** A write of over 1 s still hands over at once. With a stall of 2.5 s every 18 s, leadership moves 3 times in 12 stalls in the
simulation. The delay is a cost and not a ban, so that a later degraded leader still finds a successor.

**Stores are probed, not observed.** Timing only the real syncs costs nothing, but misses a hung `open` or `write`, takes the sync of a 2 GiB
upload for a hang, and needs a victim first. A probe writes one byte per second and store.

**Locks are refused, and never forwarded** ([why](bugs/forwarded-locks-broke-promises.md)). Other requests are refused only if the client says that it has another
replica, and it returns if that fails. Three additions in the client each removed a wait:

| Addition | Before it | With it |
|---|---|---|
| A request in flight probes `/healthz`, which says if the replica is degraded | 17.4 s with syncs of 3 s | 2.2 s |
| The clone remembers a degraded replica for 30 s | 0.36 s per lock with pauses of 0.25 s, since the refusal waits too | 0.17 to 0.26 s, and one wait per 30 s |
| `/api/v1/status` has the reason | Git's transport chose the replica, which has a majority | It skips it |

**A forwarded submit is fenced per user.** A fence per replica would void the other users' submits in flight, and the fence of grants would make
the user's locks conflict. The main trigger is the leader's own report. The timeout is 30 s, because a second sequencer loses against a busy one.
Without the fence, the test's hung copy lands again after a forced update.

**A full disk resumes through the startup path,** in the same process. After a failed write nothing in memory says what the files hold.
The delay doubles, because a quota can be exceeded while `statfs` shows room.

**A rebooted voter gets 15 s** instead of 1.5 s. The cost: behind a link that stays cut, or with five voters of which another is down, its office is out for 13.5 s more.

**An expired certificate stops the command.** Answering from the offline view would hide a fault that only an admin can cure. Other certificate
errors still count as offline, because captive portals cause them.

## Wrong guesses

- That a replica may be banned from leading for 10 s after its degradation. It can be the only one that reaches both ends of a cut link ([the independent check](independent-fault-check.md)).
- "Equally slow replicas report equal numbers." Only if all of them write. In a stall of a shared disk, the replica that was writing became degraded, and the idle ones counted as fast.
  Now a replica writes while a peer reports a much higher delay. For the same reason an idle replica keeps its last duration, instead of decaying to 0.
- The pauses of a starved follower looked like a cut link, and moved leadership between the two healthy voters. A degraded member is now left out of that comparison.
  This was seen with real processes only; the simulation did not reproduce it.

## Tests

| Row | Test |
|---|---|
| Slow syncs, a hung store, a starved process | `TestDegradedLeaderNamesItsCauseAndItsOfficeFailsOver`; simulated, `TestDegradedLeaderNamesItsCauseHandsOverAndReturns` |
| Nobody refuses without a faster majority | `TestEquallySlowReplicasAllGrantLocks`, `TestNobodyIsDegradedWithoutAMuchFasterMajority`, `TestStallOfASharedDiskDegradesNobody`, `TestDegradedReplicaServesAgainWhenAFasterVoterDies` |
| No flapping | `TestBriefStallsNeitherDegradeNorMoveTheLeader`, `TestRecurringStallsMoveLeadershipAwayAndNotBack` |
| N8 | `TestLargeSubmitLandsWhileTheLeadersGitVolumeHangs`, `TestSubmitThatHangsAtTheLeaderRunsAtItsOwnReplicaAndLandsOnce` |
| A full disk | `TestReplicaResumesByItselfWhenItsFullDiskHasRoom` |
| K82 | `TestSubmitFailsOverFromAReplicaWithoutRoomToReplay` |
| A late link | `TestRebootedVoterKeepsItsLogIfItsNetworkStartsLate` |
| The outages that need `confirm-disk` | `TestVoterThatNeedsConfirmDiskReportsIt` |
| N19, the certificate | `TestExpiredCertificateIsNamedAndFailsReadiness` |
| All faults under load | `TestSlowHungAndFullReplicasUnderCrunch` |
