# Offline, status called a file safe to edit wrongly

**Found by** a model tester of the working copy.

**Symptom.** After `locks --watch` had shown another holder, offline `status` still said "locked by you". It also said that a binary file
without attributes needs no lock.

**Cause.** The ledger always overrode the view, although a watcher updates only the view. The offline check read attributes, but no content.

**Fix.** A record overrides the ledger's lock if it releases that lock, has a later grant time, or names another lock in a view that was
current after the ledger's last grant. A binary working file needs a lock unless it is `-lockable`.

**Cost.** The ledger has an optional field, `last_grant_at`. Offline `status` reads the start of each listed file. A watcher at a lagging
replica can make a new lock look absent offline, which errs towards "not safe".

**Failed attempt.** The first version compared only the server's grant times. Those are whole seconds, and a release marker has none.

**Tests.** `TestOfflineStatusPrefersANewerRecordToTheLedger`, `TestOfflineStatusPrefersTheLedgerToAnOlderRecord`,
`TestOfflineStatusRequiresALockForBinaryContent`.
