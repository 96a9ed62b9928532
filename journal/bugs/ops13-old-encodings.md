# An import refused history that stock Git serves

**Found by** a model tester of the connectors, from a note in this journal.

**How it showed.** One old tree with the mode `040000`, or a commit with a malformed time zone, stopped the import. Only rewriting the
history got past it.

**Cause.** An import had the checks of a push, which are those of `git fsck --strict`.

**Fix.** Validation reports zero-padded modes, mode 100664 and malformed signatures as a class of their own, after all other checks. An
import, replication and restore accept that class; a push does only for an object that is already stored. A diff ignores an entry whose mode
is only encoded differently, because Git's next commit rewrites it, and that must not need a lock.

**Cost.** Such a repository fails a clone with `transfer.fsckObjects`, as its source did.

**Test.** `TestImportAcceptsOldEncodingsThatAPushMayNotAdd`.
