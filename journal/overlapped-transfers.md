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

## On an idle machine

`causal-bench clients --files 250000 --wide-directories 8 --directory-width 20000 --duration 45s`, with one `--cache-dir`, alternated `45f7d8a0` (before these changes and before read-only files) and `a49b2640`.
The virtual machine had 32 cores and ran nothing else. Each replica had 8 cores. Three runs of each were planned, but a run took 192 or 222 s: the time limit of the series ended the third of `45f7d8a0` before its report, and the third of `a49b2640` did not start.

The benchmark repeats its steps until the duration has passed. `45f7d8a0` ran one round in each run and `a49b2640` two, so its cells have two samples, the faster first; their order in time was not recorded.
The reported median of two samples is the faster one, so compare with both. In the first round, the large working copy also takes the 50 missed commits.

| ms | `45f7d8a0`, run 1 | Run 2 | `a49b2640`, run 1 | Run 2 |
|---|---|---|---|---|
| 200,000 files: refused `lock` | 166 | 200 | 175, 193 | 199, 200 |
| `lock --sync` | 911 | 864 | 528, 641 | 469, 561 |
| `status` | 416 | 443 | 382, 382 | 349, 355 |
| `submit` | 688 | 803 | 709, 717 | 610, 633 |
| Granted `lock` | 113 | 126 | 126, 126 | 119, 125 |
| `unlock` | 238 | 239 | 335, 422 | 359, 387 |
| Small clone: refused `lock` | 174 | 205 | 185, 200 | 170, 173 |
| `lock --sync` | 447 | 446 | 390, 437 | 402, 430 |
| `status` | 183 | 179 | 216, 229 | 216, 218 |
| `submit` | 437 | 437 | 397, 427 | 402, 428 |
| Granted `lock` | 106 | 109 | 124, 124 | 116, 127 |
| `unlock` | 227 | 227 | 264, 267 | 245, 278 |
| Small clone, edit from another branch: refused `lock` | 183 | 177 | 169, 172 | 162, 178 |
| `lock --sync` | 676 | 668 | 696, 1,022 | 711, 1,006 |
| `status` | 214 | 214 | 241, 248 | 251, 258 |
| `submit` | 555 | 623 | 555, 600 | 610, 625 |
| Granted `lock` | 110 | 124 | 128, 134 | 128, 131 |
| `unlock` | 221 | 239 | 250, 252 | 249, 265 |
| Handoff | 359 | 383 | 245, 271 | 257, 284 |
| With the holder's submit | 821 | 913 | 664, 682 | 645, 674 |
| Handoff from another branch | 508 | 553 | 453, 852 | 433, 844 |
| With the holder's submit | 1,118 | 1,212 | 952, 1,425 | 922, 1,380 |
| Whole cycle with stock clients | 4,211 | 5,046 | 5,030, 5,538 | 4,309, 5,439 |
| With the replaced hook | 5,800 | 6,717 | 4,538, 5,489 | 4,850, 5,751 |
| `lock --sync` after 50 missed commits | 475 | 629 | 419 | 376 |
| Clone of one directory | 12,943 | 15,237 | 14,057 | 14,254 |
| `git lfs locks`; `git causal locks`, 1,000 locks | 142; 417 | 156; 526 | 158; 413 | 154; 425 |
| `lock --sync`; `submit` of 24 MiB | 631; 1,397 | 494; 1,130 | 417; 1,409 | 422; 1,352 |
| `submit`; `download` of 48 MiB; `lock --sync` after it | 1,049; 485; 377 | 1,176; 496; 415 | 1,356; 489; 403 | 1,257; 584; 453 |
| Write and sync of 48 MiB | 41 | 41 | 41 | 44 |
| Stolen CPU time, % | 0.2 | 0.6 | 0.2 | 0.1 |
| Wrong answers | 0 | 0 | 0 | 0 |

All four runs counted the same processes in the large working copy: 10 for `lock --sync`, 4 for `status`, 9 for `submit`, and 4 each for `lock` and `unlock`.

- **Faster:** `lock --sync` with 200,000 files, by over 200 ms, and the handoff on one branch, by about 100 ms. The first still misses its target.
- **No clear gain:** the ranges of `submit` with 200,000 files overlap. In the small clone it gained 10 to 40 ms, less than the round trip that it lost.
- **Slower:** `unlock` with 200,000 files, by 100 to 180 ms, so that it now misses its target of 300. In the small clone, `lock`, `status` and `unlock` take 7 to 51 ms longer.
  Read-only files are the likely cause, since `submit` and `unlock` now hash each released file and write the index once more. No run with `causal.readOnly=false` tested that.
- **Not explained:** in each run of `a49b2640`, one of the two syncs with a carry and one of the two handoffs from another branch took 300 to 400 ms longer than the other. `45f7d8a0` had no second round to compare with.
- **Not comparable:** the manual's earlier figures (`lock` 121–134, `lock --sync` 409–545, `status` 267–327, `submit` 481–580, `unlock` 225–239 ms) had no other traffic, and a history of 200,000 commits instead of 2,000.
