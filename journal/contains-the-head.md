# What "contains the head" means

## Problem

A grant and a push both ask whether a commit has a file's latest edit. A wrong yes loses work. A wrong no blocks an
artist with advice that does not help.

## Options

- **Ancestry**: the head's revision is an ancestor of the commit.
- **Bytes**: the commit has the head's blob.
- **Position**: bytes, plus descent from an anchor if the file had those bytes before or the head is a delete.

`internal/chain/model_test.go` runs random histories of one file on six branches in two scopes: edits, merges that take
either side, squashes, fast-forwards, forced updates, carries, retracts, overwrites and re-created branches. Its ground
truth is the set of edits that each commit has incorporated, which the rules never see. The position rule governs the
history, and all three definitions answer a lock check on every branch after every step.

    go test ./internal/chain -run RandomHistories -v -walks 20000

| 20,000 histories of 60 steps | Lock checks | Rule | Granted though behind | Refused though current |
|---|---:|---|---:|---:|
| With reverts and deletes | 7,142,483 | Ancestry | 219,767 | 546,865 |
| | | Bytes | 143,763 | 0 |
| | | Position | 0 | 2,043 |
| Without (overwrites still repeat content) | 7,162,723 | Ancestry | 222,726 | 545,561 |
| | | Bytes | 51,581 | 0 |
| | | Position | 0 | 389 |

A branch is counted at every step for which it stays wrong, so these are not independent events. Ancestry refuses after
every squash and accepts a merge that kept older bytes. Bytes accept a branch that lacks an edit and its revert. We chose
position. The test asserts that it errs only in a chain with repeated content, and that one `Causal-Carry` commit always
cures it.

## What the model found

Every failure of the model was traced. All but two were errors in its ground truth; for example, it first demanded edits
from before a scope existed. The two are properties of the rule for merges between scopes, which compares chains by bytes:

- `default` goes v0, v1, v0 while a release goes v0, r1. The holder can merge r1 without `-o overwrite`, although it
  never saw the edit and its revert.
- A release overwrites the content that is still `default`'s head, then edits on. Merging that needs no second
  `-o overwrite`.

They occurred in 167 of 14,690 links made by merges and fast-forwards. We kept them: the pusher holds the lock, a parent
contains the head, and the release's chain did start from the head's bytes.

## Refinements

**The search of link 0's history is bounded.** Content that the file had before its chain began makes a link repeated.
Searching for it costs a lookup per commit of the repository, for every renamed or reverted file. We stop after 2,000
commits per file and 20,000 per push, and then call the link repeated. That errs on the safe side: merges descend from
the link's revision, and squashes become anchors. The cost is that a side branch which merges the same content directly
from another scope is told to merge the link instead.

An import used the same search to tell a squashed branch from a fork, where giving up is not safe: a branch that landed over 2,000
commits ago was reported as forked, and the file's real unlanded edit was not adopted. An import now collects all such contents and
reads the trunk's history once.

**A user who never fetched is not stale.** Without a base revision, a user with no recorded contact was refused after anyone's
edit, although the server knew of no working copy; a tool that only takes locks had no cure. The first fetch is now always
recorded, and only a recorded contact can be too old. A first clone from a cut-off replica is not recorded.

**A file that becomes unmergeable need not be at link 0.** Edits of a text file are not links. A branch that committed an
empty file and then filled it would be off-chain, and would be told to merge a trunk that it already has. So the commit
that first makes a file unmergeable counts as on the head if the trunk lacks the file, or the trunk's content is in the
parent's history.

**The trunk's content takes part in classification.** Otherwise an old branch on which the file is still text could edit
it freely after the trunk made it binary.

**A wrong guess.** An edit whose blob was not in the local store skipped the lookup of earlier links. A replica's state can
be ahead of its Git store, so that could have missed a repeat. Only the history search is skipped now.

## Cost

The first version computed every parent's position before looking at the result, and checked a merge again as a
fast-forward. Now a file that ends at the head is accepted from its record alone, and a tip whose first parent is the old
tip is checked once. CPU time in `EvaluatePush` on a three-replica cluster, three alternating runs on a busy 32-core
machine, for a branch that is 5,001 commits and 120,000 new binary files behind:

| Push | Before | After | Change that applies |
|---|---|---|---|
| Merge of the trunk | 2.64, 2.76, 3.13 s | 1.76, 1.94, 1.13 s | Checked once |
| Squash of the trunk | 5.72, 5.46, 3.97 s | 1.51, 1.79, 1.62 s | Record alone |

A push that creates 100,000 binary files spent 2.9 s in the rule, of 10.8 s in all (one profile).
