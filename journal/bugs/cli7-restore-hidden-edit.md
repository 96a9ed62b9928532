# Restore replaced a staged or assume-unchanged edit

**Found by** model testers of the working copy and of the connectors.

**Symptom.** `restore` exited 0, and an edit that was only staged, or hidden by `assume-unchanged` or `core.ignoreStat`, was gone.

**Cause.** It hashed only the working files that `git status` listed.

**Fix.** `ReadInventory` gives the versions of a path in HEAD, in the index and on disk, by content. Restore, rescue, abort and
updates use it. `ListChanges` also reports flagged edits, from a copy of the index without the flags. The advised `rescue` saves a
version that only the index has.

**Cost.** One more Git process beside each `git status`, and three more if a file has a flag.

**Tests.** `TestRestoreKeepsAnEditThatIsOnlyStagedOrIsFlagged`.
