# Empty, old and corrupt disks

## Problem

Raft assumes that a disk never forgets. A voter that restarts under its id without its later writes can vote twice in a term, or form a
majority with the voter that missed the same entries. Either gives a lock two holders. An empty or corrupt log is visible locally. An old
copy is a valid log.

## Options for detecting an old copy

| Option | Verdict |
|---|---|
| Peers remember each member's term and last index | The last index legitimately falls when a suffix is replaced, and a lost vote changes neither. Not built |
| Peers remember a count of restarts | Misses a copy taken since the last restart. Not built |
| After any restart, wait for all voters | Safe, but a cluster with one dead replica could not survive a restart of another. Not built |
| Peers remember a count of durable writes | Kept |
| The log recognizes copied files | Kept |

Every message carries the sender's write count, so whoever acts on a vote or an acknowledgement knows the write behind it. That covers an old
disk that was the leader: its voters saw the count of its own vote. Requests for votes therefore leave only after that vote is synced, which
Raft's asynchronous mode does not do by itself. Counts are gossiped, and stored with the next write or within 200 ms.

## The peer that does not remember

Replicas a and b commit while c is down. Then a fails, b is restored, and c returns. No reachable replica knows that b is old, and no protocol
can tell this from a plain restart of b, which must work. The evidence has to be local. A segment's header holds its own inode number and
birth time, which no copy tool reproduces. A copied log takes no part in Raft until every other voter has answered.

Rejoining whenever files are copies would be simpler, but then moving a stopped cluster to new disks would destroy it. So a copy resumes if
no voter remembers more. That alone is unsafe, because a voter can crash before it has stored a count. A resumed copy therefore moves to a term
above every voter's, and votes only for the most up-to-date log until it has applied an entry of that term. In a scripted simulation, removing
the copy check lost a command in 8 of 8 runs, and removing the voting rule in 6 of 8.

The simulation then found a case that this reasoning had missed. A copy from the time when its replica was the only voter has no other voter to ask,
so it resumed at once and could lead alone. A sole voter now asks the configured peers too.

What remains is a rollback in place while every informed replica is away. [docs/replication.md](../docs/replication.md) states it exactly.

## One way to join

Only one voter is bootstrapped. Initial members, added members, members of a restored cluster and replicas with lost disks all join as learners
with a fresh random id, so the recovery path runs in every test and every start of a cluster. The alternative, one genesis log per replica,
leaves files around that are old disks by construction.

Dropping a lost voter's id at once would turn five voters with two lost disks into three with a quorum of two. The id stays in the
configuration, unable to vote, until dropping it leaves the quorum a majority of the configured voters.

## Cost

A restarted replica waits for all voters or for 1.5 s, whichever is first, before it takes part. Each message carries two counts. With a small
state, each of six kinds of damage passes its whole test, from bootstrap to a commit by the rejoined voter, in under 4 s with the race detector on.
