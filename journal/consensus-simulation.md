# Simulating consensus

## Problem

Forwarding, barriers, membership and disk checks are this project's own protocol around Raft. Their bugs need several faults in a particular
order. The tests on real connections passed while the first two bugs below were present.

## Design

The core has no I/O, clock or goroutine. The simulation runs it with the production log, recovery and state machine on in-memory file systems. Only
the event loop and the transport are replaced. Raft draws its election timeout from a source that cannot be seeded, so the core never ticks a
follower and keeps that timer itself. Pebble's partial crash clone iterates over a map, so torn writes come from a wrapper that fails one write halfway.
A test hashes every message of two runs of one seed.

## Findings

| Finding | Seeds | Fix |
|---|---|---|
| A stale barrier. A restarted sole voter answered a learner's `ReadIndex` with its old commit index. The case was known and guarded, but only for the voter's own reads | 3 of 1,500 | A new leader's read index covers its whole log |
| No progress. A promotion was applied but its commit index was not yet stored. After a power loss and a lost disk, no survivor knew of it. A resumed copy had the same gap | 6 of 1,500 | A replica reports that it has caught up only once that is durable |
| A learner received snapshots forever, because the log reached its size limit during each transfer | 2 of 1,500 | None. The scenario's limit was 8 KiB at 100 commands a second; it now scales with the load, and the limit is documented |
| A command sent just before a snapshot had an unknown outcome in a healed cluster | 1 of 3,000 | The leader takes no batch from a replica that needs a snapshot, and a snapshot names the last batch that it can contain |
| The final comparison of states raced with commands that were still pending | 1 of 1,000 | The test was wrong. It now first requires a reply to every request |
| A copy from before the cluster grew from one voter resumed alone. A scripted scenario then showed two diverging histories | 1 of 10,000 | A sole voter checks its disk with the configured peers |
| With shorter timeouts, a leader that could hear but not send claimed a quorum for over 2 s | Scripted | An election counts from the last proof of contact in both directions |

The first fix for the fourth row held batches at the sender, from the leader's reported log range. The same seed still failed, so the check moved to the
leader.

## Can it fail?

Seventeen mutants each removed one rule, and ran against 300 seeds. [one-trip.md](one-trip.md) lists seven of them. The others:

| Removed | Failing seeds |
|---|---|
| The sync of the log | 249 |
| The leader's check for duplicate batches | 240 |
| Waiting for a later term's entry before sending a batch again | 122 |
| Failing the batches that a snapshot may contain | 1 |
| The peers' write counts | 1 |
| Recovery from a crash during a snapshot's installation | 1 |
| Syncing a vote before requesting votes | 0; now checked on every message |
| The check for copied files | 0; now a scripted scenario |
| The voting rule of a resumed copy | 0; now a scripted scenario |
| Committing a member table that a peer reports | 0; now a scripted scenario |

So random seeds are weak on faults that need three steps within milliseconds, and the eight seeds of an ordinary test run catch only the frequent kinds.

## The long run

The first 10,000 seeds passed. Five more runs, of 40,000 and then 200,000 seeds, each followed the fixes for the one before. The last passed.

| Finding | Seed | Fix |
|---|---|---|
| The cluster stopped forever with no disk lost. One of two voters learned that its removal was committed and erased its log; then the power failed before the other had stored that commit index | 18341 | Pings carry the stored commit index, and the removed voter waits for it |
| The same with four voters and the one lost disk that three tolerate. The first fix had wrongly assumed that only a sole survivor is at risk | 128035 | It waits for a majority of the remaining voters |
| A command in a healed cluster had an unknown outcome. Leadership moved to a voter that had compacted what a lagging follower needed | 65565 | Every voter keeps the entries that a reachable peer's ping shows it to lack |
| The same at a new leader, since Raft first assumes that every follower has its whole log | 140235 | The leader uses the pings too |
| The same after a pause that outlasted the healing | 61651 | The test was wrong: healing claimed to end pauses and did not. It now does |

None was a wrong answer. The first two lose availability until a restore, and occurred once in 50,000 and once in 200,000 seeds, so 10,000 seeds
are too few for a change to membership. Each has a scripted scenario. Seeds replay a failure only on the commit before its fix.
