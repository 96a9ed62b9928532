# Forked logs, stalled leaders and late messages

## Problems

1. With a down, b's log was overwritten in place by an old copy. b and c granted alice's file to bob. After a returned, the replicas gave opposite
   answers for good, and all were ready. Raft identifies an entry by index and term. Both histories had used the same term, so it saw no conflict.
2. Seed 307,757: a mark from a dead process reached a replica that had resumed from a copy and caught up. It erased a good log.
3. A leader measured no lag of its own, so one whose apply hung kept leading.

## Preventing the fork

| Option | Verdict |
|---|---|
| Wait for every voter after any restart | Closes it, but one dead replica and one restart would stop the studio. Not built |
| Wait for every voter after a long downtime | A rolled-back volume looks like a long downtime. So does a power cut that one office does not return from, which would then need an operator. Not built |
| Compare the segment's change time with a stamp in its last record | Kept. It catches every copy through the file system, `cp -a` into existing files included. The modification time would miss that one |
| Refuse a vote to a log that lacks an entry that any peer reports as committed | Kept. A correct cluster never elects such a log, so it costs nothing. It covers a peer that has forgotten the mark but not the commit |
| Treat a torn last record as a rollback | Every power loss under load would wait for all voters. Not built |

A wrong guess: that nothing else changes a change time. The documented restore ends with `chown -R`, so the stamp also holds the owner.

The change time was later [replaced by an end marker](lost-majority.md), since it took ordinary administration for a rollback.

A rollback below the file system remains. The two voters have exactly the bytes that they would have after a plain outage.

## Detecting the fork

| Option | Verdict |
|---|---|
| A running hash of the applied entries | Existing logs have no common starting point, and a peer can check it only at indexes that it has not compacted |
| Unique terms, and a history of where terms begin | Kept. It needs 256 pairs of numbers, and works after any amount of compaction |

The old rule, that a mark above the recovered count erases the log, made a fork worse. It erased b, which left a and c with one history each and no
majority. That is the same fault as problem 2: after a replica has applied an entry of a term that began after its restart, its log is a majority's,
and erasing it repairs nothing. Its write count now jumps above every earlier one at that moment.

Binding messages to a pair of processes would have fixed that seed alone, but a live third member can bring the same mark late. Both were built. The binding
keeps a dead process's ping from displacing the live one, and it moved the identities out of every message but the ping.

## Checks

On the previous code, the scripted scenarios in `simulation/rollback_test.go` fail for the six forks, the forgotten mark and the late mark, and those in
`lag_test.go` for both stalls. Seed 307,757 passes with the scenario unchanged, but any change of the messages changes what a seed draws, so the scripted
scenario is the evidence.

The seeds now also delay messages by up to 30 s. Seeds 1,000 to 6,999 and 305,000 to 313,999 passed: 98 hours of virtual time, with 941,817 deliveries from a dead process and 783,211 to a later one.
