# Garbage collection

## Problem

A push checks that its objects exist and commits a round trip or more later. A collector that deletes an unreferenced object
in between leaves a committed ref without its bytes. Replicas may share one bucket, so the push and the collector can be in
different processes, and either can crash or pause.

## LFS objects

Nothing here was chosen by speed. The counterexamples were found by reasoning; the chosen design's interleavings are tests in
`internal/server/objectsync/maintenance_test.go`.

| Option | Counterexample |
|---|---|
| A grace period alone | A push reuses an object that a refused push uploaded a week ago. Touching the object races with the delete, and S3 has no cheap touch. |
| In-memory pins, and an epoch that every push reads | Right for private stores, and the first plan. With a shared bucket, b and c pin and confirm while a, which has no pin, deletes. Asking the others for pins fails when one restarts between its confirmation and the commit. |
| A "condemned" record in the replicated state | If the collector dies before it clears the record, nobody can push that object again. |
| Move to a trash, raise the epoch, delete what is still unreferenced | Chosen. |

A push that saw the object before the move either commits before the raise, and then its record makes the collector move the
object back, or fails its comparison and looks again. A push that looks after the move does not find the object. Neither needs
a clock, a pin or a lock. Each replica has its own trash, since otherwise one collector could delete what another has just moved
there. After a crash, the owner restores its trash, and so does any user of the store that misses a recorded object.

The cost is a server-side copy of each piece of garbage in S3.

Provisional pushes are not in the state, so a collector asks every replica that may share its store, and gives up if one is
unreachable. It reads records again after those pins, because a replay adds its records before it drops its pins.

A review found three more ways to lose an object, each now a test:

| Counterexample | Fix |
|---|---|
| A trial restore is started with the production bucket. A week later it collects all that production has added. The manual only warned of it. | Each cluster marks the store, and nobody collects a store with two marks. An expiry would make a long outage lose data, so an operator removes the old mark. |
| Two collectors move one object. A third replica takes it back from the trash of the slower one, whose delete of the original then arrives. | Only its owner removes anything from a trash; others copy. |
| An import is allowed to lack an object, which is uploaded later. No push records it, so it is garbage. | The import records it as awaited, and its upload records it as referenced. |

## Git objects

Git stores are never shared, and a pruned object cannot be moved back. A replica therefore confirms no large push from
before it raises the epoch until the prune has ended; the other two can still form the majority. Small pushes continue: the outbox is
not trimmed during the prune, and is ingested again afterwards.

A prune rewrites the repository: 33 s for the `studio` repository on a busy machine. The schedule was daily at first, and
is weekly for that reason.

## A wrong guess

I took the grace period for a mere convenience, as safety does not depend on it. Progress does: an import of 60 TB uploads for
weeks before its one push, and each scheduled collection would have deleted its work. The schedule now skips a repository
that has no refs.
