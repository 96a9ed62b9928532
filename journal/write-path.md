# Prepare, evaluate, commit, and staged commands

Timings are from one run each on a shared machine with a load average of 40 to 90, so only their ratios mean much.

## Waiting inside the sequencer

A submit confirmed its LFS objects before the sequencer, but inside it read each small one for conflict markers, one after
another and often from a peer, and replicated a large pack. A 60 MiB text file held the trunk for 12.5 s.

All of that now precedes the sequencer. The rebuilt commit has a new id, so the replicated pack cannot be the one that
lands. But it has nearly all the same objects, and the pack in the log omits them. A replica outside the majority cannot
ingest that pack at first, and repairs it as after any large push. `TestSmallSubmitLandsWhileALargeOneIsReplicated` checks the order.

Three things that I had not expected:

- Storing the pack early makes its blobs look old, which starts a search of the history for each and marks links as
  repeated. The preparation remembers which blobs were new.
- A submit that was left out of its batch committed beside the sequencer, where it would lose the comparison of the tip to
  each batch. It is now only checked there, and then queued again.
- A batch of refused submits held the branch for a read barrier.

A large submit is evaluated twice, so that a refusal comes before the transfer. It still holds its branch for its own
evaluation and its staged command. Avoiding that needs links that do not name the rebuilt commit, or landing large submits
as merges, which changes the history that users get. I built neither then; see [waits.md](waits.md).

## Large requests that never finished

A first lock or edit read one of 4,096 hashed markers, so a request for 50,000 files conflicted with every text commit to
the trunk. Evaluating only the conflicting files again would not help: the trunk moves again while the command is on its
way. Each file now has its own marker, outside memory. A first lock of a file that is unmergeable on the trunk needs
none, which saves that lock a read and an operation. A real conflict still repeats the whole evaluation.

## Staging

`BenchmarkLargeLock` in package `state`, with one record per file:

| Files | Largest entry: whole; staged | Longest Apply: whole; staged |
|---|---|---|
| 10,000 | 422 KB; 33 KB | 25 ms; 5 ms |
| 50,000 | 2.1 MB; 33 KB | 140 ms; 4 ms |
| 200,000 | 8.4 MB; 33 KB | 293 ms; 22 ms |

The first design marked each staged record in the state, and invalidated the stage when a marked record was written. Every
reader, the merge into Pebble and the snapshots would have had to know of it. Instead the pieces are opaque bytes, the
final command is defined as the whole command, and the marks are a cache in memory. A seeded test compares it with the whole
command across conflicts, merges, restarts and snapshots.

What remains in the final Apply is about 50 ns per write, to set its version and link it into the overlay. A push has about
four writes per file, so it should pass 10 ms near 50,000 files. Publishing the prepared writes as an overlay of their own
would remove that, but needs versions that are read through a pointer, and a seal in the middle of a log entry.

## Scopes

Each new commit was looked up in every scope, and each created scope listed and sorted all the others. A push that created
5,000 scopes did not finish in 100 s. It now takes the server 0.6 s, and Git itself 24 s to match the refs before it sends
them. I first took those 24 s for the server's, until a trace showed them before the request.

## Large moves

A refused lock of a moved file diffed the whole move. The diffs of large revisions are now cached: for 200,000 moved files
the first refusal takes 790 ms and the next 6 ms. The push and the plan of that move took 45 s and 80 s at a load average
of 150. Profiles of their first 14 s showed nothing quadratic: the push is spread over maps, the garbage collector and
Pebble, and 42% of the plan was point reads of Pebble. Resolving a link from its file's head removes most of those reads,
and I did not time the result.
