# Content from another scope, and records that stop counting

## Unchecked commits

A merge with `-s ours` put another scope's commit into a scope without its content ever being checked there. Pushed as a new
branch, that commit brought in nothing, so an edit appeared while someone else held the file.

Comparing when each scope first accepted the tip needs no state, but costs a read per scope and misses a new commit on top of
the foreign one. Each membership now records a standing instead, which passes down first parents and is cleared when the
commit is checked as a tip. Memberships of the first version count as checked.

A subtree scenario then showed a second way in: when all parents of a merge are off-chain, any parent's content counted as
unchanged. That is right only for a version that a checked ancestor has. The first attempt looked at the fork points alone;
the model refuted it at seed 124, where the fork point was itself unchecked. The file's history is now traced.

`git subtree add` made links for the library's paths at the repository's root, which its own merge then seemed to discard.
Recognizing the subtree trailers would miss `subtree pull` and `merge -s subtree`, so any merged history with its own root is
left unchecked, and only the merge counts.

## Whether a fix discards the head

| Test | Fails on |
|---|---|
| The other chain has the head's bytes (first version) | Accepts a fix that lacks an edit and its revert. Refuses every imported fix, which is a base link |
| Its link must descend from an anchor of the head | Refuses the second merge from a release, since the first one's link is a merge commit |
| Trace the file's history from the merged parent | Accepts a carry in the other scope as a derivation: model seed 90 |
| Replay the other chain on this one, then trace from its base link (chosen) | Nothing in 4,000 seeds of each variant |

The model used to excuse every dropped edit after a revert. It now excuses only a delete or revert that both scopes made.

## Records that stop counting

Deleting such a record would lose its links and its version in the lock feed, so it is dormant instead, and its head is the
trunk's content again. Whether it is dormant is derived on each read, with one exception. Once the trunk changes a
`-lockable` file, it no longer contains the head, which looks like an unlanded edit. That push therefore stores a base link.

The cost is an attribute lookup per record read, and that locking a file which has no edits reads the trunk every time, as
its first lock does.

`crunch --scale small` without link delay, three alternating runs on a machine at a load of 74 to 89, showed no difference
beyond its noise. The new build also had other changes. Grant p50 at the leader was 3.7, 2.4 and 4.0 ms before and 3.2, 3.2
and 3.7 ms after; push p50 was 5.4, 2.9 and 4.9 ms before and 3.5, 4.3 and 4.8 ms after.
