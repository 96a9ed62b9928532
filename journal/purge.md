# Purge

## Problem

Nothing could delete an LFS object that a commit had referred to, so a leaked file stayed downloadable. A purge must
never take a head or a trunk's version, whatever runs beside it, and must reach replicas and backups that miss it.

## The race with pushes

The search reads every head and every trunk's tree, so its time grows with the repository.

| Option | Result |
|---|---|
| Search, then commit with every trunk's ref, `LastEdit` and the retract epochs in the read set | Not built. Any edit in the repository conflicts, so a busy one starves the purge, and a new scope has no key to conflict on |
| Write a provisional tombstone that refuses pushes, search, then confirm or remove it | Not built. A crash between the steps blocks pushes until a timeout or a cleanup removes it |
| An index from object to current uses | Not built. Every push pays for it, and old data needs a migration |
| Write an intent, search, commit if the intent is unchanged. A push that uses the object deletes the intent | Chosen. Only a real use conflicts, and an abandoned intent has no effect |

Pushes and retracts read one marker, `PurgeEpoch`, which both steps rewrite. While a repository has never had a purge
that is their whole cost. Afterwards a push to a trunk also compares the old and the new tip, and a new trunk walks its
tree. That cost is not measured. Comparing a new trunk only with the default one would be wrong: the default trunk can
drop the object between that push's view and the purge's search.

`internal/server/purge` runs seven ways to make a version current against each command of a purge, in both orders.

## Records

A tombstone replaces the object's record, so repair, the backlog, the scrub, `verify` and backups needed no case for it,
except that `verify` may have read the record first. A cut-off replica counts the object as present, or it would never serve that tip. The
purge also raises the GC epoch, since a prepared push would otherwise write the record again. A push whose history has a
purged object is accepted without it. Otherwise an import could never be repeated, and a diverged replay would await it for ever.

## Serving

A download reuses a read barrier for a second if the replica has the object's record. So a follower with a majority
could serve the object just after the commit. A barrier per download would cost every clone a round trip per object, so
the purge waits 1.1 s before it answers. The fault test's first oracle asked for the replica's status around each
download, which cannot tell whether it had a majority in between. A download now has `Causal-Stale` if its barrier failed.

## Copies

One filter at the bottom of the store hides tombstoned objects, and checks again after each write. That covers uploads,
peers' forwards, repair, the trash, delta bases and a deferred restore in one place. It fails a write through its body,
because peers and downloads follow the spool and would wait for bytes that never come.

Each replica polls the marker once a second, in memory, and stores no progress: it deletes everything again after each
start. So an unsynced deletion, an old disk and a snapshot need no case of their own.
