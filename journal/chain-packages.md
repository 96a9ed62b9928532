# Splitting internal/chain

## Problem

`internal/chain` had 70 source files. Its type `evaluation` had 151 methods and two jobs: reading the ledger with a request's
additions, and checking a push. Retracts, lock checks, move queries and carry plans built an `evaluation` with an empty push only to read.

## Options

A go/packages program listed, per declaration, the names that would cross each proposed boundary.

| Split | Result |
|---|---|
| By file, with `evaluation` whole and the import apart | The push check exports about 100 names, and 30 references point to a higher layer |
| First extract the reads as `overlay.Overlay` (25 methods) and the violations as `chain.ViolationSet` | Acyclic. The push check exports 8 new names, all for `plans`. `lockcheck`, `plans` and `retraction` export only their entry points and results. Chosen |

The same program then moved the declarations, and turned each method of a type in a lower package into a function,
so `rules.EvaluatePush(push)` is `pushcheck.EvaluatePush(rules, push)`. No encoded field changed its name.

## What stayed together

- The import is in `pushcheck`. It is a mode of the check: `checkEdit`, `findEditViolation` and `checkPendingFiles` read and write its
  records, and it reads the check's steps. Separating them needs hooks in the check, which is a redesign.
  `pushcheck` has 35 files, and `Evaluation` still has 122 methods.
- The lock check is above the core, because a text edit from before a file was lockable needs `Overlay.FindOrigin`.
- `FileChain`, `Snapshot` and `Overlay` export most of their fields, and the push check writes some of them. That is the cost of the split:
  `chain` exports about 80 more names, and `overlay` about 35.
- The tests stay in `internal/chain`, except those of move detection. They share one driver, and each mixes locks, pushes, plans and retracts.

## Other moves

`cli` imported `testing/netem` for `causald dev --rtt`. Links and the proxy are now `internal/netem`, and the TUN router and the
test flags are `testing/netrouter`. `netem.Burst` keeps the router's one mutex acquisition per run of datagrams.
`server/periodic` merged into `server/background`. Both schedules remain, since `StartJob` runs at once and backs off, and `RunPeriodically` does neither.
