# Checking a merge only where it could discard something

## Problem

The check of a merge read every file that differs from any parent. For a merge of the trunk that is all that the trunk
changed meanwhile. In the first profile of `mixed` at `studio` scale it was 37% of a replica's CPU time, and a landing of
a stale branch did that work inside the trunk's sequencer.

The lower limit is the branch's own changes, which any check must read. `TestMergeReadsOnlyWhatItsAuthorChanged` counts
changes, lookups and records for a one-file branch that is 5,000 files behind: over 5,000 reads before, at most 30 now.

## Design

`internal/chain/trunkmerge.go` states the rule. It reads the branch's net diff, what the trunk changed since the merged
commit, and an index of the links and anchors that a diff cannot show. The second part is small for a fresh merge and huge
for a merge of an old commit, so the short and the full diff alternate with a budget that grows by a factor of 4.

The pack for the log had the same cost: each new tree was a delta on the first parent, and so repeated the trunk's changes
to that directory. It is now a delta on the nearest parent. A merge across 2,000 changes in one directory fits in 500 bytes.
The search for LFS pointers uses the same walk.

## Options

| Option | Why not |
|---|---|
| Check only the files that both sides changed | Misses a revert, whose bytes are unchanged, and a merge that keeps its own side |
| Diff each commit of the branch | Earlier merges of the trunk have huge diffs, and a squashed move anchors a file that is in no diff |
| Check only files with an unlanded head | There are tens of thousands, and other people made them |

The last two were rejected by argument and not built.

## What the property test found

Every scenario and random history of package `chain` evaluates each push both ways and compares the plans. The first
version passed all scenarios and 300 histories of several files, and failed in the older model of one file:

1. I assumed that no commit is below its ancestors. A commit from another scope is not checked against its parents, so
   the trunk can get a branch's commit through one without its edits. Such commits, and the unlanded ones below them, now
   lose `AllowsShortCheck`.
2. I assumed that equal bytes at the merged commit and at the trunk's tip mean an equal position. The merged commit can
   have a void link whose content the trunk took later. The trunk's side of the index is now read too.
3. A retract also breaks the first assumption: a branch at a void link may carry any live one, even a lower one, and then
   land. I found no bounded index for that, so **the two checks still differ there**. The full check refuses a later merge
   whose base has the dropped edit, and the short one accepts Git's result. The edit stays the head and the trunk stays
   behind, so nothing is lost. The test allows a difference only if the trunk is below one of its ancestors for a file with
   a void link. An import can leave the same state, because it accepts merges that discard edits.

In 2,500 histories of several files, 16,196 accepted and 5,104 refused pushes read less, and none differed.

## Cost elsewhere

An anchor, and a link whose blob the server already had, write one more record. A pushed commit reads its membership once
more. `-o unlock` no longer releases a file that a merge only takes from the trunk, since that file is not read.

## The difference of item 3 remains (J32)

Without the test's exemption and with `-walks 3000`, the checks still differed in seed 483 of the histories of several files, and in the model of one file with
reverts and deletes. Both times the short check accepted what the full one refused. No new fix was tried.
`TestKnownIssueShortCheckAcceptsAMergeThatTheFullCheckRefusesAfterARetract` replays that seed. The obvious script, a direct carry of a lower link from a void one, is refused as `behind`.
