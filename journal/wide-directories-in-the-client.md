# The client's local work with 200,000 files, and the wait of a mode change

**Problem.** `unlock`, `lock`, `lock --sync`, `submit` and a carry [missed their targets](overlapped-transfers.md#on-an-idle-machine). [The wait for the end of the second](second-of-a-mode-change.md) then added 0.5 s to two of them.

**Method.** The cluster and clones of `causal-bench clients --files 250000 --wide-directories 8 --directory-width 20000 --cores 0` were kept running, without its traffic. The file has 4 kB and is in a directory of 20,000.
A temporary build sampled the main goroutine every 2 ms. Other jobs loaded the 32 cores at 55 to 300, so differences of wall time below about 30 ms, or 100 for `submit`, are noise. No idle run of the benchmark followed.

## Local work

These builds have the wait removed. Each has the changes above it. Cells are medians of five alternating runs at a load of 80 to 115, as wall time / CPU time in ms.
"Stage" is the sampled time of the changed code per call, from five runs before and five after the first five changes.

| Change | Stage, ms | `unlock` | `lock` | `lock --sync` | `submit` |
|---|---|---|---|---|---|
| None | | 324 / 474 | 125 / 62 | 447 / 503 | 735 / 1,613 |
| `ListSpellings` allocates no key per name | 17–29 to 14–16 | 297 / 464 | 128 / 66 | 396 / 348 | 666 / 1,651 |
| The comparison of a tree with the index builds no path for an equal file | 4–15 to 3–4, with the next | 312 / 269 | 124 / 62 | 428 / 531 | 654 / 1,555 |
| The last eight wide trees stay inflated | | 319 / 521 | 127 / 67 | 398 / 511 | 660 / 1,585 |
| An index entry is encoded in place | 17–23 to 8–14 | 301 / 486 | 125 / 63 | 378 / 490 | 628 / 1,610 |
| `lock` and `unlock` first collect garbage at 96 MiB | Lookup of the path: 13–21 to 3–6 | 311 / 176 | 128 / 48 | 389 / 273 | 740 / 1,420 |
| A tree's names are indexed by key without allocations | 7–12 before; not sampled after | 279 / 172 | 119 / 47 | 365 / 252 | 653 / 1,523 |

Only the collector's gain exceeds the noise by itself, in CPU time. All together, in six more alternating runs at a load of about 80:

| ms | Before | After |
|---|---|---|
| `unlock` | 318 (298–335) | 292 (278–313) |
| `lock` | 127 (117–136) | 133 (118–141) |
| `lock --sync` | 450 (361–462) | 373 (345–397) |
| `submit` | 720 (620–835) | 654 (562–834) |
| A carry in the small clone, after about 45 earlier ones | 1,342 (1,219–1,483) | 1,231 (1,091–1,408) |

Preloading the index at the start of a submit gained nothing (735 ms before, 776 after, six runs each), and was not kept.

## Overlapping the wait

The mode changes now run beside the push of a submit and the release of an unlock, as if the request had succeeded. A refused push undoes them. The rule and its hold of `index.lock` are unchanged.
Each series started the commands at ten evenly spaced phases of the second, with an old mtime. Cells are means with ranges, in ms.

| | Load | Before all changes | With the local changes | Also with the overlap |
|---|---|---|---|---|
| `unlock` | 75–115 | | 799 (338–1,280) | 700 (258–1,138) |
| | 55–80 | 796 (343–1,238) | 793 (359–1,233) | 698 (244–1,151) |
| `submit` | 75–115 | | 1,422 (876–2,072) | 1,040 (575–1,468) |
| | 55–80 | 1,333 (777–2,172) | 1,116 (661–1,553) | 1,031 (581–1,490) |

The gain is about the request's duration, 100 ms, so most of the first series' 380 ms for `submit` is noise. A series at a load of 200 gave 1,137 and 1,076 ms for `unlock`, and 2,498 and 2,228 for `submit`.

| Earlier start | Why not |
|---|---|
| At the start of the command | A `chmod` during a hash looks like a save, so `unlock` could refuse an unedited file. `index.lock` would also block the submit's own commit |
| Beside the upload | The artist could not save during a long upload, although a save then keeps the lock |
| Around the whole landing, with its Git processes | A kill during one of them could leave `index.lock`, and a pre-push hook may use the index |

## Remaining stages

Sampled at a load of about 160, without the wait, in ms. A round trip takes 81.

| Command | Stages |
|---|---|
| `lock` | Two Git processes and the credentials 14, the path 5, one round trip 90 |
| `unlock` | Start 9, two round trips 172, listing the directory 16, the index's write 34, its two snapshots 12 |
| `lock --sync` | Start 18, two round trips 174, listing the directory twice 32, `index-pack` 35, the checkout with the index's write 66 |
| `submit` | The scan 200 to 330, reading the index 45, its two writes 80, the commit 26, the checks 90, the push 125 |
| A carry | Three round trips 257, the forwarded push of the private branch 201, `index-pack` 124, trees and checkout 170 |

**A repeated carry gets slower.** Its fetch offers only branch tips as known, so it gets all commits of the other branch since the fork again. The pack grew by 12 objects with each carry, to 538,
and the command from 0.84 to 1.3 s. Offering the heads of earlier carries would end that, but needs a record of which of them are still complete in the clone. It was not built.
