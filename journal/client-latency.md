# What `git causal` adds to the server's time

## Problem

`lock` and `status` should add under 100 ms at studio scale. The setup was one replica on loopback with the generated studio repository
(2.5M files, 12,000 branches) and 50,000 standing locks, and a sparse clone with 9,587 files, under Git 2.39.5 and git-lfs 3.3.0.
Other jobs kept the load average of the 32 cores at 27 to 38 for the paired runs. Figures without a range are single runs.

## Changes

| Change | Before | After |
|---|---|---|
| Overlap the Git processes at startup: `lock`, medians of three alternating runs of 30 | 74, 73, 67 ms | 54, 40, 64 ms |
| The same for `status` | 91, 93, 78 ms | 67, 50, 79 ms |
| Give `git diff-tree` no index: `status` with one unpushed commit on a new branch | 3,924 and 4,465 ms | 238 to 285 ms |
| Take that branch's base from its reflog and its parent, not from all branches: the same `status` | 238 to 285 ms | 62 to 64 ms, at a lower load |
| Upload LFS objects by id: the upload step of a submit | 2,116 to 2,325 ms | 94 and 126 ms |
| The last three together: `submit -m` of one file, alternating | 5,106, 4,336, 5,303 ms | 682, 688, 780 ms |
| Leave a large page of the feed to a background process: `status` after about 50,000 changes | 1,560 ms, then 823 ms to compact | 285 to 462 ms, and no second delay |

`git diff-tree` reads the index although it compares two trees, and expands a sparse index to every file. The pre-push hook of git-lfs
runs `git rev-list --objects`, which took 1.8 s for a one-file commit. The first measurements showed neither, because they were taken on a
clean `main`.

The view is a log whose last line is the cursor, so a refresh appends and never reads the 50,000 records. The user's own locks are in a
separate small file. `lock` sends its request, the list of own locks and the refresh at the same time.

## What failed

**A commit graph.** It was meant to make `git rev-list HEAD --not --remotes` cheap. The plain walk went from 109-123 ms to 71-80 ms, but
with `--topo-order` it went from 104-122 ms to 434-541 ms. Setup writes no graph, and that query turns it off, since `git gc` writes one.

**Not decoding the ledger twice** moved a 115,000-file lock from 8.1 s to 4.9-6.5 s and its release from 12.7 s to 6.0-10.5 s, but the
load differed too much between those runs to credit it with all of that.

## A paused replica

A replica stopped with SIGSTOP still accepts connections, so `git causal lock` took 20.1 s, the attempt timeout, before it failed over.
A shorter timeout would have abandoned a lock of 115,000 files, which takes 5 s. Probing every replica first would have added a round
trip to every command. Now an attempt that has taken 1 s probes `/healthz`, and fails over if that is silent for 2 s while another replica
answers: 3.05 s in each of three runs, with no extra request in the common case. Requiring the other replica's answer keeps a large request
on a congested link alive. A `git push` that is already running when its replica freezes still waits for it.

## What remains

A `status` right after a 47,500-file batch waits for the server to build that page, because a cursor cannot point inside one command.
A new branch that was rebased or merged into before its first push still compares with all branches, about 100 ms.
