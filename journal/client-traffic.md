# What a replica sends to its clients

## Problem

A replica sent 44 to 62 MB/s at the design point, and nobody knew to whom. `causal_http_reply_bytes_total` now counts it.

## Setup

`causal-bench crunch --scale studio --files 200000 --commits 20000 --wide-directories 2 --cores 0`: the studio's branches,
locks, watchers and rates on a smaller tree. One follower's counters over 15 s, one run per version, on a busy machine.

| Route | Before, MB/s | What it is |
|---|---|---|
| Advertisement before a push | 20.7 | 315 KB for 12,000 branches, 66 times a second |
| `watch` | 13.8 | Three quarters go to the 60 watchers of the whole scope, at 42 bytes a record |
| `ls-refs` and packs | 2.8 | Nearly all `ls-refs` |
| Lock replies | 2.2 | 1.5 KB per refusal |
| Lock lists | 1.2 | 19 bytes a lock |

The guess was that the feed dominates, and that little was compressed. Everything large was already compressed, and
most of what remains is random: object ids and lock ids.

## The advertisement

12,000 object ids are 240 KB, so no compression gains more than a quarter.

| Option | Result |
|---|---|
| Hide stale branches from every client | Not built. The server learns the pushed ref only afterwards. For a hidden ref Git skips its fast-forward check, and `--delete`, `--force-with-lease` and `--prune` go wrong. |
| A hint from clients that know their push | Built. `git causal` names the ref and the bases, and gets one line for each. |
| Higher compression levels, runs of 64 refs | 312 KB at level 1, 305 at 2, 309 at 6, 307 at 9. Level 2 is used. |
| Runs of at least 64, 128, 256 refs, level 2 | 305, 294, 285 KB. A changed run is compressed again: 256 took 0.095 cores instead of 0.03. 128 is used. |

With the hint, Git's pack excludes only what the advertised lines reach. If the replica lacks one base, as after a restore, Git
would send the whole history, so the replica then lists all refs. `crunch` stands for stock Git and sends no hint.

## The feed

Compressed size of 21 consecutive events of the whole scope, 8,493 records:

| Variant | KB | Verdict |
|---|---|---|
| Order of version, level 1 | 355 | Before |
| Order of path, level 1 | 332 | Built. It also saves a sort. |
| Order of path, level 6 | 296 | Built, for events from 16 KB. It costs 0.4 ms more per event, once for all watchers. |
| The same, with the previous event as dictionary | 290 | An event is larger than DEFLATE's window. It halves the hot directory's events, but those are 4% of the bytes, and a shared segment would then depend on its predecessor. |
| Without `lock_id` in release markers | 241 | Kept: the Go API documents it, and it tells which grant a coalesced release ended. |
| Also without the head | 205 | Kept: a clone checks locks offline with it. |
| Only path, version, state, owner and scope | 110 | No program of ours would ask for that. |

In the benchmark the feed fell from 13.8 to 12.3 MB/s, and from 0.23 to 0.19 cores. Streams no longer use chunked encoding,
which made three writes of a long event. What remains is mostly one write and one access check per watcher and batch.
