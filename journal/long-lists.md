# Lock lists and ref listings

## Problem

Editor plugins list all 50,000 locks 47 times a second, and every push and fetch lists 12,000 refs. Both lists change
between any two requests, and both must be linearizable, so a whole reply cannot be cached.

## Options

| Option | Verdict |
|---|---|
| Encode and compress each reply | The "uncached" figures below. |
| Reuse a reply for a second | Not built: a lock taken at one replica could be missing from a list at another. |
| Cache runs of locks in path order | Not built: short-lived locks fall all over that order, and would invalidate most runs. |
| Cache runs of locks in order of age | Chosen. Long-held locks fill runs of 128 that stay valid. The locking API promises no order. |
| Cache runs of refs, cut where a name's hash says | Chosen. Refs must be in name order, but few change between requests. |

Each run is compressed once, and a reply concatenates the runs into one gzip stream. Neither cache is ever
invalidated: each request compares the runs with the current state, which is cheap beside encoding them.

## Figures

`go test ./internal/server/httpapi -run '^$' -bench 'LockList|Advertisement'`, on a busy machine, every run that was made.
Between two lists, 250 short-lived locks and one old lock change, or two refs move.

| Reply | Compressed size | Uncached, ms | Cached, ms |
|---|---|---|---|
| 50,000 locks | 1.2 MB | 95, 90 | 9.5, 7.1 |
| The same for `verify`, which re-encodes the runs that have the caller's locks | 1.2 MB | | 23, 16 |
| 500,000 locks | 12 MB | 802, 897 | 154, 97 |
| 12,000 refs | 308 KB | 15 | 2.7, 1.8 |
| 120,000 refs | 3.1 MB | 118 | 12 |

"Uncached" also pays for compressing in runs, so it overstates a plain encoder's cost. On a replica with 50,000 locks and
8,000 changes a second, 16 lists a second took 22 ms at the median. `git lfs locks` took 0.5 to 0.7 s, nearly all in the client.

What remains is the scan of all locks or refs. Concurrent lock lists share one scan.

## Wrong guess

The first cache kept only compressed runs, since stock clients accept gzip. The benchmark's client did not ask for it,
and encoding its lists took 9% of a replica's CPU. A run now keeps each form that a client has asked for.
