# Overlapping the fetch of a sync and the upload of a submit

## Problem

In office c, with 200,000 files checked out, `lock --sync` took 409 to 545 ms against a target of 400, and `submit` 481 to 580 against 500. A trace of their requests showed
one round trip of 81 ms in each that waited for nothing it needed: the sync's fetch began after the refusal, and the submit's upload after the commit.

## The fetch

The fetch needs a tip, and its own read barrier for the token.

| Option | Verdict |
|---|---|
| Reuse a barrier of the last second, as LFS downloads do | Not built. A revoked token could fetch for a second longer, for all clients |
| Send the grant beside the checkout | Not built. A failed checkout or a crash would leave a lock on a stale file |
| **Ask for the branch by name, with `want-ref`, beside the first lock request** | Chosen |

The pack stays in memory until the refusal shows that it is needed, so a granted lock leaves no file and waits for nothing. The server builds at most 500 commits and 1 MiB for such a request.
It does not advertise the argument, since it would then have to serve every form of it. Any failure, also that of an older server, leads to the fetch by id.
A waiter also names the last holder's branch. The cost is one small fetch for each `lock --sync` that is not behind.

## The upload

[An earlier decision](submit-in-process.md) rejected an upload before the commit, since a later check could refuse that content. It now starts after the last of those checks, when the files are stored,
and overlaps the write of the index, the commit and the plan. It is skipped if a hook can still refuse the commit, and above 8 files or 4 MiB.
Starting before the scan would hide no more, and a save during the upload could then change what is committed.

## Results

Six alternating runs at a load of 144 to 185 on 32 cores, so local work took about twice its time on an idle machine. Each command has only its own change, and the concurrent opening of packs.

| ms, in the order of the runs | Before | After |
|---|---|---|
| `lock --sync` | 582, 545, 542, 682, 591, 588 | 612, 454, 690, 531, 551, 408 |
| `submit` | 1,292, 1,206, 1,264, 1,218, 1,116, 814 | 888, 1,041, 1,373, 904, 855, 630 |
| `lock` | 137, 168, 161, 161, 152, 153 | 146, 181, 159, 146, 141, 166 |

The noise exceeds the gain. The traces are clearer: a sync has two sequential round trips instead of three, and in four of five submits the upload ended before the push was ready.

## What failed

- **`lstat` relative to a directory's handle** (`os.Root`) did not lower the CPU time of `status`: 1.72 to 1.91 s before and 1.73 to 1.85 s after, in five alternating runs. `git status` itself took 1.07 s. It was not kept.
- **Opening the packs on four goroutines** shows no gain in `lock` at this load. That clone had 118 packs, whose opening was most of the system calls before the first request.
- The largest local steps that remain are the scan, and the write and rename of the index.

## One run of `causal-bench clients`

`--files 250000 --wide-directories 8 --directory-width 20000 --cores 0 --lock-rate 100 --push-rate 4 --gitea`, with the offices' links, took 17 minutes at a load of 150 to 800, about 9 of them for Gitea's part. It had no wrong answer.
At that load a plain `lock` took 231 to 346 ms, so these figures do not show whether a target is met.

| | Median, ms |
|---|---|
| `lock --sync`; with a carry; in the large working copy | 543; 1,073; 952 |
| Handoff; from another branch | 460; 526 |
| Whole cycle in the large working copy; on Gitea, which has no link delay | 1,995; 7,701 |
| Clone of one directory, one sample. Its cause was not examined | 38,273 |

At scale `small` without link delay, before these changes and at a load of 100 to 300, the whole cycle took 430 ms, and 2,130 ms on Gitea.
